# A kernel booted in a loop on a disk that another program kept full
- **Found by:** reading the fix in stalled-on-a-full-disk.md, and then real processes (case storage/90; row 3.1).
- **How it showed:** 17 boots in 5 s, each of which met its peers again and failed at the same write.
- **Cause:** A tenure began whenever the store opened, which takes no space, and its kernel did not know of the shortage.
- **Fix:** After a write has found the disk full, a single copy first checkpoints what it can and takes room for the log. Every
  boot is told at once if space is low. If that kernel fails too, the next waits for room for the write that failed.
- **Test:** `no_kernel_boots_while_another_program_leaves_the_log_no_room` in crates/store/tests/store/solo.rs.
- **Cost:** While it waits, clients get 503.
