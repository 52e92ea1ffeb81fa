# A promise that waited on itself was not rejected while many others rightly waited
- **Found by:** the independent test of the core (case core/05; row 3.4).
- **How it showed:** beside 700 calls that each awaited 100 votes, a cycle of two calls was still pending after 75 s.
- **Cause:** the suspects of a batch share one limit. A trace for deadlocks that was cut short was only ever repeated as the same batch.
- **Fix:** the waits that lead to something undescribed are traced again in halves, down to one alone with the longer reach.
- **Test:** `a_promise_that_waits_on_itself_is_rejected_beside_many_that_rightly_wait` in lab/sim/tests/scenarios/cycles.rs.
- **Cost:** more traces in the background lane, while waits lead to over 65,536 promises.
