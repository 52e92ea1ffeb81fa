# Queued calls whose results had been evicted were fetched one at a time

- **Found by:** the simulator's scenarios, once one-way sends had results.
- **How it showed:** a vat with a queue on a cold store waited for one read for each call.
- **Cause:** reading ahead left out a queued call's result, and never looked again at calls whose rows a checkpoint had since evicted.
- **Fix:** it fetches the result, and starts again when the first call's rows have gone cold.
- **Test:** `the_results_of_many_queued_calls_are_fetched_together_after_a_checkpoint_has_evicted_them` in lab/sim/tests/scenarios/cold.rs.
- **Cost:** up to 128 calls are looked at again after an eviction.
