# The log outran the news of a full disk
- **Found by:** `a_kernel_with_a_full_disk_is_not_ready_and_still_gives_a_keys_outcome`, which failed now and then on a crowded machine.
- **How it showed:** a call was in doubt and the kernel booted again, where the call should have been refused with 429.
- **Cause:** only the checkpoints' thread looked for space, as it prepared the next segment. If it was late, the log used up its segment and
  learned of the full disk from a failed write.
- **Fix:** a log with no spare keeps the space for two groups and 128 KiB ahead of its end. If that fails, it gives up the reserve and tells
  the kernel itself. Waiting for the other thread was turned down, since that may be in a long checkpoint.
- **Test:** `a_full_disk_is_reported_before_the_log_runs_out_though_the_checkpoints_thread_never_runs` in crates/store/tests/store/solo.rs.
