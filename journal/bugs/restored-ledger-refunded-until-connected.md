# Between a ledger's restore and its `connect`, settlements are refunded for good (open)
- **Found by:** the independent test of the clients and money (case money/488).
- **How it showed:** The manual says that clients may carry on, and repeat what is refused. Until step 1, each of their IDs is used up. No money is wrong.
- **Cause:** Only a closed ledger's refusal frees an ID, and a broken mandate reaches no ledger.
- **Tried:** Freeing the ID also when a teller's reserve did not run because its ledger's incarnation had ended. That cured the case, and was undone: the escrow cannot
  tell a restored ledger from an emptied one, for which the refund is documented, and required by two tests in crates/cli/tests/commands/disks.rs.
- **Test:** `known_issue_a_payment_that_comes_between_a_ledgers_restore_and_its_connect_is_refunded` in examples/settlement/tests/settlement/closed.rs.
