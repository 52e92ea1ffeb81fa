# One follower's hung disk filled the disks of the sound copies
- **Found by:** the independent test of copies (case copies/05; row 3.2).
- **How it showed:** both were full of log that was kept for the third, and every call got 429.
- **Cause:** up to 1 GiB was kept, whatever the disk had free.
- **Fix:** past 36 MiB, a store keeps no more log for others than its disk has free, and none on a full disk.
- **Test:** `the_log_that_is_kept_for_a_slow_copy_never_fills_the_disk` in crates/store/tests/store/space.rs.
- **Cost:** With little free space, a copy that lags is refilled sooner.
