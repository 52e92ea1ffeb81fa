# One of three copies whose log had no room opened its store again and again
- **Found by:** reading the fix in filled-disk-booted-in-a-loop.md, and then a seeded test.
- **How it showed:** Up to four times a second the copy read its whole log, failed at the same write, and went silent. With three full
  disks, kernels booted in a loop.
- **Cause:** Opening a store takes no space, and the leader sent the same entries at once.
- **Fix:** After a write has found the disk full, the copy keeps its store open, and takes no entries or pieces until it has set aside room in
  the log for the next message. It still reports, votes, learns what is committed and checkpoints.
- **Test:** `a_copy_whose_log_has_no_room_keeps_its_store_open_and_waits_for_some` in crates/copies/tests/copies/health.rs.
- **Cost:** It waits for 128 KiB more than the message needs.
