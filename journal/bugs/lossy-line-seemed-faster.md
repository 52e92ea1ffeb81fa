# A lossy line seemed up to four times as fast
- **Found by:** the independent test of the core.
- **How it showed:** A backlog on a measured line of 8 Mbit/s took 109 s.
- **Cause:** A repaired loss has seconds of bytes acknowledged at once, and the best sample was taken for the rate.
- **Fix:** A full line's rate is the mean of its samples, without the longest. Any other sample is timed from when its first bytes were sent.
- **Cost:** Several stalls of a full line lower its limit, until faster traffic raises it.
- **Test:** `acknowledgements_that_come_in_a_burst_make_no_line_seem_faster` in crates/link/src/throughput.rs, seen to fail without the fix.
