# A demotion that was repeated after a restore left the former admin's root
- **Found by:** the independent test of the operator's tools.
- **How it showed:** It exited with 0, and her URL still made money.
- **Cause:** Only the record said that her role had been higher, and it went back with the store.
- **Fix:** Each copy lists a lower role in `urls.revoked` before it saves it, and the end of its revocations is listed too. A restored store records those that are unfinished. If the file was lost, every changed role below admin counts.
- **Cost:** A line and a sync for each lower role. One more line in the record for each withdrawal.
- **Test:** `an_unfinished_demotion_is_finished_after_a_restore_and_only_once` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
