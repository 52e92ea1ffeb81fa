# Slow clocks changed a past balance, also once they were right
- **Found by:** known issue N21.
- **How it showed:** A ledger with no directory was restored while its clock and its escrow's were an hour slow. A payment was then dated before a time that it had answered for.
- **Cause:** Only another party's clock could show how late the lost history had been.
- **Fix:** The ledger keeps both its clocks' readings from the restore. By as much as the wall clock has gained since, the times after the restore are `time_unknown`.
- **Left:** While the clocks are still slow, nothing that survived differs from a history in which they are right. So the changed balance is given then, and after another restore.
- **Test:** `a_clock_that_is_put_right_shows_which_times_a_ledger_with_no_directory_may_have_answered_for` in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** At such a ledger, a later outage that cannot be measured also makes that many of the first moments after the restore unknown.
