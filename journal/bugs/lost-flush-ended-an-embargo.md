# A call overtook an earlier one to the same promise
- **Found by:** simulator seed 2020000887.
- **How it showed:** A pipelined call was reported in doubt, and then ran after a later call of the same vat.
- **Cause:** The decider was retired with the flush unanswered. That ended the embargo as an answer would, though the retired kernel still passed the first call on.
- **Fix:** The promise is then rejected as in doubt, as if its resolution had been lost with the decider.
- **Cost:** Its holder does not get an object that the kernel had heard of.
- **Test:** `no_call_overtakes_one_that_a_retired_decider_still_passes_on` in lab/sim/tests/scenarios/prior_art.rs.
  Each test named here failed without the fix.
