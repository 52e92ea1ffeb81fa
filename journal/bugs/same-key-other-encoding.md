# The same key, in another encoding, did not open its backups
- **Found by:** the independent test of assumptions (assumptions/18).
- **How it showed:** `restore` called the backup another kernel's.
- **Cause:** Secrets were derived from the file's bytes.
- **Fix:** They are derived from the seed, in the encoding that Vatkeep writes. A backup is also tried with the file's own bytes.
- **Cost:** For a key in another encoding, the upgrade changes those secrets, as a rotation does.
- **Test:** `a_backup_opens_with_its_key_in_either_form_of_pkcs_8` in crates/cli/tests/commands/disks.rs. It was seen to fail without the fix.
