# An idle leader stepped down when one follower died and the other answered a little late
- **Found by:** reading the work on [calm copies](../calm-copies.md).
- **Cause:** It asked its reserve for an answer every 500 ms, and steps down after 550 without one.
- **Fix:** While nothing is written, both followers answer every heartbeat.
- **Test:** `an_idle_leader_outlasts_either_follower_though_the_other_then_answers_late`.
- **Cost:** Two more packets a second for each idle kernel.
