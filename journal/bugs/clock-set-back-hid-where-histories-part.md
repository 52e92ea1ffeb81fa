# A clock that was set back hid where two histories part
- **Found by:** the independent test of clients (case clients/640).
- **How it showed:** After an ordinary restore, `follow` refused a cursor with no `data`, so the back office stopped and listed no lost rows.
- **Cause:** The last shared row was younger than the cursor's, which is also [how a rollback shows](cursor-passed-after-a-rollback.md).
- **Fix:** A cursor also carries the time that the clock was set back from. A row of just that time is shared.
- **Later:** If the lost history wrote more rows before its clock went back, the shared row looks just like one that was written after
  a rollback. A guess could keep lost rows in silence, so the answer names the last row that is no younger than the cursor's.
- **Test:** `a_clock_that_is_set_back_after_the_backup_does_not_hide_where_the_histories_part` in vats/settlement/tests/settlement/back_office.rs.
- **Cost:** A few bytes in such a cursor.
