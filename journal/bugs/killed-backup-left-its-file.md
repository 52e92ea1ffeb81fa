# A backup that was cut short left a hidden file
- **Found by:** the follow-up of the testers' leads.
- **How it showed:** After a kill, Ctrl-C or a crash, a `.tmp…` file with part of the store stayed beside the backup's place.
- **Cause:** Only a backup that returned an error removed its temporary file.
- **Fix:** The file has no name until it is whole.
- **Test:** `a_backup_that_is_under_way_has_no_file_for_a_crash_to_leave` in crates/node/src/backup.rs.
- **Cost:** None. A file system without `O_TMPFILE`, such as NFS, is as before.
