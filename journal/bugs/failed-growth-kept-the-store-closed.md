# A failed write that grew a log segment kept the store closed
- **Found by:** the independent test of the core (case storage/463; row 3.11).
- **How it showed:** on a thin volume whose pool had been full for one long call, the kernel answered 503 until the volume was mounted again.
- **Cause:** ext4 refuses to read a range that it failed to add to a file, and an opening reads each segment whole.
- **Fix:** the writer cuts the file back to its earlier size, since it alone knows that nothing there was confirmed. If the process dies before that, the
  store still waits for a remount: an opening cannot tell such a range from confirmed entries that are unreadable.
- **Test:** `a_failed_write_that_grew_a_segment_does_not_keep_the_store_closed` in crates/store/tests/store/damage.rs.
- **Cost:** one `fstat` for a group that runs past its segment's room.
