# A stolen key opened the backups that were made after governors had replaced it

- **Cause:** Every earlier key opened new backups until `backup.keys` was moved off each copy, [for the sake of](../audit.md) an owner who has kept only an old one.
- **Fix:** A key from before the member's latest admission opens no new backup. That is the cure for a theft anyway, and it reaches every copy.
- **Left:** A key that was only rotated. Whoever has just that key is a forgetful owner or a thief, and a backup cannot tell which. To lose a bank's only backup is the worse of the two.
- **Test:** `a_key_from_before_the_latest_admission_opens_no_new_backup`.
