# A change that waited in a backup undid a later one
- **Found by:** an independent test.
- **How it showed:** A backup held a call of `mandate` that waited for the log. Restoring it ran the call again after the whole log, so a mandate that had been narrowed or revoked was back.
- **Cause:** The call did not notice that it had slept through a restore.
- **Fix:** It fails then, and is to be repeated.
- **Test:** `a_change_that_waited_in_a_backup_does_not_undo_a_later_one` in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** None.
