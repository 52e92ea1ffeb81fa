# A slow link never took the rows, and a distant one fell behind
- **Found by:** the independent test of assumptions (assumptions/04, 16).
- **How it showed:** At 3 Mbit/s every upload timed out. At 0.8 s a request and 20 MB a second, the loss grew without end.
- **Cause:** Eight uploads shared a link with the patience of one, and a piece had at most 8 MiB.
- **Fix:** Rows go one at a time until uploads prove quick, and patience doubles after a timeout. While uploads are quick, a piece may have 64 MiB. Beyond that rate the lag raises its alarm.
- **Cost:** With a backlog, the leader may hold 128 MiB for a piece.
- **Test:** `rows_do_not_share_a_link_that_is_slow` and the one before it, in crates/archive/src/tests/faults.rs. Both were seen to fail without the fix.
