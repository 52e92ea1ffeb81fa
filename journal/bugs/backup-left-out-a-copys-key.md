# A backup left out the key of a copy that was away
- **Found by:** the independent test of operators' tools (operator/10).
- **How it showed:** After a rotation, a paused copy's key did not open a backup.
- **Cause:** The others were asked only as the backup began, and not at all by a stopped copy.
- **Fix:** Copies tell each other what seals backups for their keys, and save it in `backup.recipients`. Those that the roster still lists are used.
- **Cost:** About 2 KB in each notice between copies.
- **Test:** `a_rotation_ends_no_link_between_copies_and_a_backup_opens_with_the_key_of_one_that_is_away` in crates/cli/tests/commands/copies.rs. Without the fixes it fails at an earlier step, so only the case showed this one.
