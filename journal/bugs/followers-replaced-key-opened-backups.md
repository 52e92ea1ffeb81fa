# A follower's replaced key opened the leader's new backups
- **Found by:** the independent test of the operator's tools.
- **How it showed:** After a second rotation and `key saved` at every copy, a follower's key of the first one opened a new backup.
- **Cause:** `backup.recipients` kept every key that another copy had had, until it left the roster.
- **Fix:** Each line names its copy, whose next key replaces it. Lines of 0.6 go once every other copy has told its key.
- **Cost:** Once copies have keys of their own, 0.6 cannot read the file, and asks for it to be deleted.
- **Test:** `a_rotation_ends_no_link_between_copies_and_a_backup_opens_with_the_key_of_one_that_is_away` in crates/cli/tests/commands/copies.rs. It was seen to fail without the fix.
