# The manual refunded a sale before it had found the payment that the sale had funded
- **Found by:** the independent test of money (case money/148).
- **How it showed:** The only applied leg was lost with the escrow. The buyer spent what was released, and the later payment
  could never be put back.
- **Cause:** Steps 2 and 3 took "in no statement" for "never committed", while a restored ledger's statement was incomplete.
- **Fix:** Those releases come last, and the back office's `lost` rows count. The escrow refuses such a release until
  `reconciled`.
- **Test:** `a_deal_whose_only_applied_leg_may_be_lost_is_not_released_before_the_statements_are_checked` in
  vats/settlement/tests/settlement/closed.rs; the model follows the new order.
- **Cost:** Such money stays on hold until step 6. A commit that every disk has lost, and that nothing followed, is still
  released unless a back office or a client knows of it.
