# A promise cycle that crosses a slow link hundreds of times misses the 60 s (open)

- **Found by:** the independent test of the core (case core/544).
- **How it shows:** with a round trip of 200 ms, a cycle of 300 crossings is rejected after 68 s. Release 0.4 took 98 s.
- **Cause:** a tracer learns each next promise from an answer, so every return to a peer takes a round trip.
- **Not tried:** asking a peer for all the waits that it owes the tracer at once. That is a new kind of question.
- **Test:** `known_issue_a_cycle_that_crosses_a_long_link_hundreds_of_times_is_rejected_late` in lab/sim/tests/scenarios/deadlocks.rs.
