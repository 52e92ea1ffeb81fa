# After a backup of 0.6 was restored, a promotion asked to revoke every root
- **Found by:** the independent test of the fixes to the operator's tools.
- **How it showed:** `operator add` exited with 3, and with `--yes` ended a service's URL.
- **Cause:** Where `urls.revoked` did not cover the backup, every changed role below admin counted as lowered.
- **Fix:** The boot records the role and the number of its changes. They count only if the record lacks one that may have been downwards.
- **Cost:** None. If the record lacks two changes, or the operator, it still asks.
- **Test:** `a_promotion_takes_nothing_back_after_a_restore_whose_record_shows_no_lower_role` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
