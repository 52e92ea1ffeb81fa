# A follower's reader could be relieved before its sync had begun
- **Found by:** reading the work on light members.
- **Cause:** The 20 ms were counted from when the reader was given the sync. If it lost its core for that long, the timer was spent on the wrong thread, and a sync that then hung left the follower deaf.
- **Fix:** They are counted from the start of the sync.
- **Test:** `on_threads_a_reader_is_not_relieved_before_its_sync_has_begun`.
- **Cost:** None that was measured.
