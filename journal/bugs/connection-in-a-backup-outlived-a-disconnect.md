# A connection that waited in a backup could go on after a restore
- **Found by:** reading, after an independent test had found the like at a ledger.
- **Cause:** `connect_at` and the revocations wait before they change anything, and did not see whether the history had changed meanwhile.
- **Fix:** They fail as `ledger_unavailable` if it has.
- **Test:** `a_connection_that_waited_in_a_backup_undoes_no_later_disconnect`, in `escrow_rules.rs`. It passes without the fix too, since `connect` refuses until the log is back. So the bug was never shown, and this only stops safety from resting on that timing.
- **Cost:** None.
