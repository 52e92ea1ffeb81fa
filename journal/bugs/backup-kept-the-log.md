# No segment of the log was recycled while a backup ran
- **Found by:** the independent test of storage (case storage/02; row 3.2).
- **How it showed:** a long or hung backup filled the store's disk with log, and every call was refused.
- **Cause:** the backup took the entries after its checkpoint first and read them last. They held the oldest segment,
  and so all later ones.
- **Fix:** it reads them into memory before it writes anything.
- **Test:** `the_log_is_recycled_while_a_backup_waits_for_its_own_disk` in crates/store/tests/store/backup.rs.
- **Cost:** A backup holds the log's tail in memory: usually under 32 MiB, and at most five epochs.
