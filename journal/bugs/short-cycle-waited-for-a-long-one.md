# A cycle of two calls waited minutes for a long one

- **Found by:** the independent test of the core (case core/626).
- **How it showed:** beside a cycle of 1,000 crossings of the same link, one of two crossings was rejected after 160 s.
- **Cause:** a hasty trace that ran out of time discarded all that the peer had said. Two waits that once shared a batch were queued again together, so they never parted.
- **Fix:** such a trace stops asking, but confirms and judges the waits that were described. Each wait is described whole, and one that was not, or that a
  question never reached, counts as able to settle. So a part of the graph can show no cycle that the whole lacks. Traces for garbage are as they were.
- **Test:** `a_short_cycle_is_rejected_beside_a_long_one_over_the_same_link` and `a_long_ring_of_waits_that_ends_in_a_deadline_is_not_rejected` in lab/sim/tests/scenarios/deadlocks.rs.
- **Cost:** one more round trip for such a trace, or 5 s if the peer does not answer.
- **Left:** a cycle that takes over 5 s to trace still waits for a long one over the same link, since that peer cannot be told from one that drags out
  every trace. `known_issue_a_cycle_that_takes_over_5_s_to_trace_waits_for_a_long_one_over_the_same_link` shows it.
