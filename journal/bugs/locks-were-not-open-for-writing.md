# Locks would fail on NFS from their second use

- **Found by:** the independent test of assumptions, by reading.
- **How it showed:** It was not run, for want of NFS.
- **Cause:** A lock that existed was opened only for reading.
- **Fix:** Each is opened both ways, and only for reading if that fails.
- **Cost:** None.
- **Test:** `a_lock_is_open_both_ways_as_nfs_needs_whether_or_not_it_is_new` in crates/node/src/files.rs, seen to fail without the fix.
