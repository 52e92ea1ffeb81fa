# A call by name missed the grant that the call before it made
- **Found by:** the independent test of the core (core/09).
- **How it showed:** After publishing 1, 2 and 3, reads by name gave `NoSuchObject`, 1 and 2. Queued calls also outlasted `withdraw_grant`.
- **Cause:** The name was looked up as the call arrived, ahead of its vat's queue.
- **Fix:** A queued call keeps the name, which is looked up as it runs.
- **Cost:** One allocation and one cached look-up for each call by name. A queued call's row ends with the name, which 0.6 ignores.
- **Test:** `a_call_by_name_finds_the_grant_as_the_calls_before_it_have_left_it` in lab/sim/tests/scenarios/grants.rs, seen to fail without the fix.
