# After a restore, a pipelined call that had run "did not run"
- **Found by:** the independent test of the fixes to the kernel.
- **How it showed:** Two chained calls waited in a backup, and then ran at a peer. After the restore the first was in doubt, and the second `BadTarget`.
- **Cause:** A call on a rejected promise was always said not to have run.
- **Fix:** One that is in a backup is in doubt too, if its promise was rejected for a lost state.
- **Cost:** None.
- **Test:** `a_call_that_waited_on_a_promise_in_a_backup_does_not_reach_a_grant_twice` in lab/sim/tests/scenarios/grants.rs, now with a chain of three, seen to fail without the fix.
- **Later:** That fix was one case of [a wider fault](call-that-waited-in-a-backup.md), whose rule replaced it.
