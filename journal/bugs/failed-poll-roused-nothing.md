# A fulfilled promise stayed pending for a method that failed on finding it so
- **Found by:** the independent test of the core (core/02).
- **How it showed:** A method answered "not paid yet" for ever, three kernels away from the payment.
- **Cause:** Only a crank that committed had its dormant promises fetched.
- **Fix:** Any crank that ends its task does.
- **Cost:** None.
- **Test:** `a_dormant_promise_settles_for_a_vat_that_fails_whenever_it_finds_it_pending` in lab/sim/tests/scenarios/dormant.rs, seen to fail without the fix.
