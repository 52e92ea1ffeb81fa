# A cursor from before a disk's rollback was accepted, or given the wrong parting
- **Found by:** the independent test of clients (cases clients/123 and clients/124).
- **How it showed:** A follower kept rows that were lost, and missed those that took their numbers.
- **Cause:** Only a row's time shows a rollback. A cursor at a pruned row had no time, and none was compared if a restore had
  followed.
- **Fix:** The last pruned row's time is kept. The last row that seems shared must not be younger than the cursor's.
- **Test:** `a_cursor_is_refused_after_a_rollback_though_its_row_was_pruned_or_a_restore_followed` in
  vats/settlement/tests/settlement/back_office.rs.
- **Cost:** If the clock was set back within a lost history, its cursors may be refused with no `resume`.
