# A delay of every message deposed a sound leader
- **Found by:** the project's own tests on a busy machine: `a_swap_and_its_probe_each_cross_the_proxy_in_five_rounds_and_four_hops`.
- **How it showed:** Three copies lost their leader with no fault, and a call ended as `Interrupted`.
- **Cause:** When the proxy or the reading threads stalled for 75 ms, both followers gave the leader up. Its pulses then arrived, but only an append or a heartbeat made them take it back, so they elected each other first. They also counted the stall as time in which they had answered in vain.
- **Fix:** A pulse restores the leader, and a silence does not count towards its deafness.
- **What is left:** A leader whose own process is held up for longer than the followers' patience cannot be told from a paused one, and is replaced. So the benchmarks now repeat an interrupted swap under its key. Ten runs of that benchmark beside busy loops did not fail before the fix, so the cause was shown only in simulation.
- **Cost:** None.
- **Test:** `a_delay_of_every_message_deposes_no_one` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
