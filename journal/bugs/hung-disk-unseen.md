# A single copy's hung or dead disk silenced its metrics, or did not show in them
- **Found by:** the independent tests of records and storage (cases record/05, record/04 and storage/08; rows 3.11 and
  4.2).
- **How it showed:** health checks, metrics and links stopped while a disk hung. When they did answer,
  `vatkeep_disk_failing` stayed 0, as it did while every write failed.
- **Cause:** an idle kernel synced on its own thread, which also serves the client port. Nothing timed a single copy's
  sync, and the gauge asked a store that had been dropped.
- **Fix:** the kernel's thread never syncs. A wait of 2 s for a sync is a hang, and the gauge is also 1 from a failure
  until the store is open again.
- **Test:** `the_metrics_of_a_single_copy_say_so_for_as_long_as_its_disk_hangs_or_fails` in
  crates/cli/tests/node/odd_machines.rs.
- **Cost:** Each sync of a lightly loaded kernel costs up to two more wake-ups of a thread.
- **Since:** It syncs again, and [is relieved](../threads.md) if that hangs.
