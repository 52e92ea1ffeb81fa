# A slow promise cycle through a peer of 0.4 was never rejected

- **Found by:** the independent test of the core (case core/543).
- **How it showed:** a cycle that took 42 s to find between two kernels of either release was still open after 300 s between one of each.
- **Cause:** release 0.4 takes part in one trace of each tracer. The hasty trace that began after 10 s made it forget the first.
- **Fix:** a hasty trace goes without such a peer while the first is using it. Release 0.4 is known by the frame before its greeting.
- **Test:** `a_slow_peer_of_0_4_is_asked_by_no_second_trace` in lab/sim/tests/scenarios/false_traces.rs.
- **Cost:** other cycles through that peer wait for the first trace, as they did under 0.4. A peer of 0.4 that is reached only through a newer relay is not recognised.
- **Later:** that showed (the independent test of the core, case core/625), and the fix was replaced. Release 0.4 keeps one trace for each route, so a hasty
  question now names its author twice, and has a route of its own. It does so unless the kernel is a connected neighbour of 0.5. No trace goes without a peer of 0.4 any more.
- **Test until 0.6 dropped peers of 0.4, and this fix with them:** `a_hasty_trace_takes_another_route_to_a_slow_kernel_of_0_4`, which replaces the one above, and covers a neighbour and a relayed kernel.
- **Cost now:** such a hasty trace has one relay fewer, and counts among the 64 that a kernel takes over one link.
