# A funded deal vanished with the kernel of its escrow and its buyer
- **Found by:** the independent test of recovery (recovery/01).
- **How it showed:** After a restore, or a mere copy of the store, the deal was unknown and its money free.
- **Cause:** The escrow dropped a deal unless every payer's ledger was whole when it reported, and one beside it never is.
- **Fix:** "Funded" now waits until a ledger elsewhere has a mark that all have agreed. A restored escrow books a marked deal's holds again, and each
  restored ledger confirms that its hold still has the key and the money. Without the mark, either a deal that the lost ledger had declined would be
  forced on it, or a later freeze would drop a funded one.
- **Cost:** One more message and one more row for such a deal. Ledgers of 0.6 keep marks, but confirm no hold, so the deal is dropped there as before.
- **Test:** `a_deal_that_was_called_funded_outlasts_losses_in_turn` and `a_deal_whose_money_was_freed_gives_way_to_the_one_that_took_it` in
  vats/settlement/tests/settlement/beside.rs, which failed before the fix. The model fails without `FundedIsMarkedElsewhere`, `DealIsRevived` or
  `RevivedHoldIsChecked`.
- **Tried first:** The mark went to a ledger chosen beforehand, so a cut after its vote kept the deal from being funded.
  `a_ledger_lost_before_the_decision` in lab/witness failed on that. It goes to the last that voted.
