# Between a ledger's restore and its `connect`, settlements were refunded for good
- **Found by:** the independent test of the clients and money (case money/488).
- **How it showed:** The manual says that clients may carry on, and repeat what is refused. Until step 1, each of their IDs was used up.
- **Cause:** Only a closed ledger's refusal freed an ID, and a broken mandate reaches no ledger.
- **Fix:** So does a teller's reserve that did not run because its ledger's incarnation has ended. The witness accepts that error only for a leg at such a kernel.
- **Test:** `a_payment_that_comes_between_a_ledgers_restore_and_its_connect_can_be_repeated` in examples/settlement/tests/settlement/closed.rs.
- **Cost:** A reserve that may have reached the lost incarnation is still refunded, and so is a direct leg.
