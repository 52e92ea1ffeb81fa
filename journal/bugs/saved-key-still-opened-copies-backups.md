# With three copies, an old key opened backups after `key saved`
- **Found by:** the independent test of the fixes to recovery and keys.
- **How it showed:** A new backup opened with the old `key.pem` alone, and `check` was OK.
- **Cause:** The key was also noted as another copy's, until it left the roster.
- **Fix:** A replaced key is dropped from that list too.
- **Cost:** None.
- **Test:** `a_rotation_ends_no_link_between_copies_and_a_backup_opens_with_the_key_of_one_that_is_away` in crates/cli/tests/commands/copies.rs, seen to fail without the fix.
