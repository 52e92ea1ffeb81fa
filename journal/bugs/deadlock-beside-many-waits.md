# A promise that waited on itself was not rejected if the trace reached its limit
- **Found by:** the independent tests of the core (cases core/05 and core/65; row 3.4).
- **How it showed:** a cycle of two calls beside 700 calls that each awaited 100 votes, or a cycle of 70,000 waits, was still pending after 75 s.
- **Cause:** the suspects of a batch share a limit of 65,536 nodes. A trace for deadlocks that was cut short was only ever repeated as the same batch.
- **Fix:** the waits that lead to something undescribed are traced again together, with no limit on nodes. Tracing them in halves was tried
  first. It only moves the limit, and takes thousands of traces if all lead to one large graph.
- **Test:** `a_promise_that_waits_on_itself_is_rejected_beside_many_that_rightly_wait` and
  `a_cycle_that_is_longer_than_any_bounded_trace_is_rejected` in lab/sim/tests/scenarios/deadlocks.rs.
- **Cost:** such a trace takes background time and memory in proportion to the waits that it reaches.
