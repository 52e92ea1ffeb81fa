# A promise that waited on itself was not rejected while other calls kept using it
- **Found by:** a later independent test of the core (case core/66).
- **How it showed:** across a link of 80 ms, with 50 calls a second that held the promise for a moment, it stayed open until they stopped.
- **Cause:** a trace for deadlocks shared the garbage collector's barrier, to which every hold and listener is a change. A changed node counts as able to settle.
- **Fix:** such traces have a barrier of their own, which hears only of a new decider or a settlement.
- **Test:** `a_cycle_is_rejected_while_other_calls_keep_using_its_promise` in lab/sim/tests/scenarios/deadlocks.rs.
- **Cost:** None.
