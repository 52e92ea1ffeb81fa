# A promise that waited on itself was not rejected over a link with a standing queue
- **Found by:** a later independent test of the core (case core/67).
- **How it showed:** every call on the link was answered in 8 s, and the promise stayed open until the queue had gone.
- **Cause:** a trace's questions and answers queue in the stream, and the tracer waited a fixed 5 s for each.
- **Fix:** it waits up to 15 s for a peer whose link is up. Over a slower link than that, the trace is still left undecided.
- **Test:** `a_cycle_is_rejected_over_a_link_that_has_a_standing_queue` in lab/sim/tests/scenarios/deadlocks.rs.
- **Cost:** a peer that is connected and does not answer holds up a trace three times as long.
