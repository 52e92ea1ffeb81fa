# A promise whose every way out led back to it was never rejected

- **Found by:** the simulator (seed 2887 at ba12c30).
- **How it showed:** a call raced two others, which both waited for it. Its client had no answer after 60 s.
- **Cause:** the cycles together were larger than a batch's trace. Each trace saw one whole, took the part past its limit for a way out, and tried again with the same limit.
- **Fix:** a wait that a cut trace finds on a cycle goes to a whole trace, as one that it knows nothing of did.
- **Test:** `a_race_between_more_cycles_than_a_bounded_trace_holds_is_rejected` in lab/sim/tests/scenarios/deadlocks.rs.
- **Cost:** a cycle that really has a way out is traced twice each time, if its batch is cut short.

Seed 7875 at the same commit, with one copy, is this bug too: a call waits on three promises that all lead back to it. The fix alone makes it pass.
