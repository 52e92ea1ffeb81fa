# One bank's payment committed on the verdict for another's
- **Found by:** case reports/03.
- **How it showed:** Two banks sent the very same order. The second was never offered, and was paid as a plain line.
- **Cause:** A key is made of an offer's terms, and the bank was not compared.
- **Fix:** A key belongs to the bank that offered it first. Another's offer is turned back, and comes again with a deadline one millisecond earlier. [The decision](../keys-of-payments-between-cores.md) has the other options. An [origin](like-payment-shared-a-key-or-a-bar.md) has since taken the place of that millisecond.
- **Test:** `each_payment_has_its_own_verdict_and_key_and_is_returned_to_the_account_that_paid` in vats/payments/tests/payments/core_rules.rs.
- **Cost:** One more round trip for the second order. An earlier bank refunds it as `key_taken`.
