# The drill put back a backup that it was still copying
- **Found by:** five runs of the drill's tests on a crowded machine. `wiped_and_restored_disks_are_recovered_with_exact_books` failed in one.
- **How it showed:** The restored kernel rightly refused its store, since a segment of the log was missing.
- **Cause:** Each fault ran by its own timer. A backup took over 0.8 s, so `restore_old_disk` killed the process that was making it.
- **Fix:** A fault that kills a process waits for that kernel's earlier backups.
- **Test:** `a_disk_is_put_back_only_once_its_backup_is_whole`.
- **Cost:** Such a fault is late by as much as its backup is. The product is unchanged.
