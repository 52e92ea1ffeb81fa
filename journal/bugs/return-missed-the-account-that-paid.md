# A return was paid to the settlement account
- **Found by:** cases clients/01 and user/02, and an independent test.
- **How it showed:** An ordinary account of a bank with a core paid with details, and its return was credited to the settlement account. A return that a core declined with the code `no_core` was paid.
- **Cause:** Each verdict overwrote the payee's account with its sender's settlement account. A bank's own `no_core` could not be told from its core's.
- **Fix:** A return keeps its account, and its offer names that. A bank offers it to its core only if that is the settlement account. The payer's bank heeds a verdict only from the account that is to be paid.
- **Test:** `each_payment_has_its_own_verdict_and_key_and_is_returned_to_the_account_that_paid` in vats/payments/tests/payments/core_rules.rs, and `a_core_can_decline_a_return_with_any_code`.
- **Cost:** A letter of offers ends in the returns' accounts, which an earlier bank does not read.
