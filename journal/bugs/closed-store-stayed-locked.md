# A store that had been closed stayed locked for a moment
- **Found by:** the test of stored networks, which opens each store and then starts a kernel on it.
- **How it showed:** "the store is already open in another process".
- **Cause:** by reading, a child that another thread was starting shared the lock's file until it had begun.
- **Fix:** the lock is given up before its file is closed, as the directory's is.
- **Test:** `a_closed_store_opens_though_a_child_still_shares_its_lock_file` in crates/store/src/disk/real.rs.
- **Cost:** None.
