# A replacement escrow paid through a replacement ledger that it had not connected
- **Found by:** a review of the escrow's fixes.
- **How it showed:** Both were at kernels with new IDs. After `replace`, direct legs spent the ledger's opening balances again.
- **Cause:** Such a ledger closes only when it is greeted, and direct legs need no greeting.
- **Fix:** A replacement takes no direct legs until `reconciled`, which is its operator's word that every ledger has been connected.
- **Test:** `an_heir_sends_no_direct_leg_to_a_ledger_that_may_have_been_replaced_too` in vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** Those legs wait for step 5. If only the ledger is replaced, and its new root is put in legs, nothing can tell it from an added ledger: the manual says not to give it out yet.
