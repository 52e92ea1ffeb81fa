# A backup called a sound store damaged
- **Found by:** the independent test of storage (case storage/03; row 2.9).
- **How it showed:** After one failed write, a running backup said to restore a backup.
- **Cause:** The store was opened again, and reused pages that the backup was still reading through the old opening.
- **Fix:** An opening is closed before the next, and its readers of a checkpoint then fail with the disk's error.
- **Test:** `a_backup_that_outlives_its_opening_of_the_store_fails_with_the_disks_error` in
  crates/store/tests/store/solo.rs.
- **Cost:** None.
