# After a restore, a withdrawn admin's URL still created money
- **Found by:** the independent test of the fixes.
- **How it showed:** `operator withdraw` succeeded, and revoked nothing.
- **Cause:** The line that said that she was shown it went back with the store, while the URL was in the backup.
- **Fix:** For an operator who may have been an admin before a restore, every root's URL counts as shown, once. Each showing also goes into `urls.revoked`, from which a restored store records it again.
- **What is left:** If that file is lost too, any other URL of the backup that she saw only afterwards. The command says so.
- **Cost:** Roots that she never saw need `--keep`.
- **Test:** `a_root_that_an_admin_was_shown_after_the_backup_is_revoked_after_its_restore` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
