# A cycle that had to be traced through over 64 kernels never settled

- **Found by:** the independent reading of the documents.
- **How it showed:** on a ring of 70 kernels that reach only their neighbours, a promise that waited on itself stayed open.
- **Cause:** a route held at most 64 relays.
- **Fix:** it holds 1,024, more than any tested network has kernels. A trace's routes together are bounded, and a long one gets more time.
- **Test:** `a_promise_cycle_is_rejected_through_seventy_kernels_that_reach_only_their_neighbours` in lab/sim/tests/scenarios/cycles.rs.
- **Cost:** a member that invents routes can make a trace hold twice the memory for them. A ring of n such kernels takes about
  2n² hops to trace, so one of hundreds settles, but late. Release 0.4 still relays through only 64.
