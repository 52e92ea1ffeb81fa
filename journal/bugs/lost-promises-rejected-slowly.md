# The promises of ended peers took minutes to be rejected
- **Found by:** the independent tests of scale and of recovery (cases scale/02 and recovery/35; row 3.3).
- **How it showed:** 172 s for one peer's backlog, and 100 s for one call to each of a hub's 300 peers.
- **Cause:** each ended pair scanned every promise from the start, in the background lane, and none of it counted towards lateness.
- **Fix:** the pairs share one scan. It runs in the lane for catching up, and its promises count towards lateness. Fewer settlements are admitted too.
- **Test:** `one_pass_over_the_promises_serves_every_peer_that_has_ended` in lab/sim/tests/scenarios/backlogs.rs. The lane has no test of its own.
- **Cost:** None. A single promise still waits for the scan to reach it.
