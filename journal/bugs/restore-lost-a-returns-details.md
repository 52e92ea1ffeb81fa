# One restore lost the details of a return to an ordinary account
- **Found by:** an independent test (case answers/04).
- **How it showed:** Once its sender was restored, a repeat and each later return of that payment got 409, and `details_lost` was raised.
- **Cause:** The other bank stored nothing of an offer that no core of its own was to get, though a return is paid all the same. So it had nothing to lend.
- **Fix:** It keeps a copy, under a name that no payment can have, and prunes that like any details.
- **Test:** `a_restored_bank_fetches_the_details_of_a_return_that_no_core_was_offered` in vats/payments/tests/payments/core_rules.rs, for a bank with a core and one with none.
- **Cost:** One entry and its details for each such return.
