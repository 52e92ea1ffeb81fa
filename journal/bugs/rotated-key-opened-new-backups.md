# A rotated key opened new backups until `key saved`
- **Found by:** the review of what a stolen key can do.
- **How it showed:** After `key rotate`, a new backup opened with the old `key.pem` alone.
- **Cause:** Backups were also sealed for earlier keys, in case no later one had been kept.
- **Fix:** They never are. Since a kernel cannot see that its key is safe elsewhere, it refuses to make a backup until `key saved` or a new admission.
- **Cost:** A scheduled backup fails from a rotation until then, with the alarm's words. That includes a rotation made under 0.6. The archive has its own key, and goes on.
- **Test:** `no_backup_is_made_between_a_rotation_and_the_saving_of_its_key` in crates/cli/tests/commands/governors.rs. It was seen to fail without the fix.
