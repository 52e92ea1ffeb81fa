# Between a ledger's restore and its `connect`, settlements were refunded for good
- **Found by:** the independent test of the clients and money (case money/488).
- **How it showed:** The manual says that clients may carry on, and repeat what is refused. Until step 1, each of their IDs was used up. No money was wrong.
- **Cause:** Only a closed ledger's refusal frees an ID, and a broken mandate reaches no ledger.
- **Fix:** When a mandate breaks because its kernel lost its state, the escrow refuses that ledger's tellers until `connect`, as it does after its own restore.
  Freeing the ID of a settlement that had already begun was tried first, and undone: its refund is documented, and it would have timed out as well.
- **Test:** `a_payment_that_comes_between_a_ledgers_restore_and_its_connect_is_refused_and_can_be_repeated` in vats/settlement/tests/settlement/closed.rs.
- **Cost:** A payment to an emptied ledger gets an error too, in place of a refund. One that began before the escrow heard of the loss is still refunded, and so is one whose
  direct leg names a broken reference.
