# A stolen key opened the backups that were made after governors had replaced it

- **Cause:** Every earlier key opened new backups until `backup.keys` was moved off each copy, [for the sake of](../audit.md) an owner who has kept only an old one.
- **Fix:** A key from before the member's latest admission opens no new backup. That is the cure for a theft anyway, and it reaches every copy.
- **Left:** A key that was only rotated, which [has its own fix](rotated-key-opened-new-backups.md).
- **Test:** `a_key_from_before_the_latest_admission_opens_no_new_backup`.
