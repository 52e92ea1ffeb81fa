# An escrow or a ledger that was deployed after a loss paid twice
- **Found by:** a review of the steps after a restore and the independent test of money (cases money/96, 220 and 240).
- **How it showed:** A replaced ledger that only direct legs had named, or whose escrow was lost too, stayed open, and its payer spent the same money again.
  `apply` at an emptied kernel deployed the escrow under a new name, with no alarm, and a repeated ID paid twice.
- **Cause:** A vat could tell a later restore, but not one before its own start. A new ledger closed only if its escrow had met its name.
- **Fix:** The mark of a history says whether it is the kernel's first. In any other, a new ledger starts closed, and an escrow
  that is given no name has none, and settles nothing, until `replace` or `never_restored`. Both raise an alarm.
- **Test:** `a_ledger_that_is_deployed_after_a_loss_takes_no_direct_leg_until_it_is_reopened` and
  `an_escrow_that_is_deployed_after_a_loss_settles_nothing_until_its_operator_says_whose_place_it_takes` in
  vats/settlement/tests/settlement/closed.rs;
  `what_is_applied_at_an_emptied_kernel_moves_no_money_until_its_operator_says_what_was_lost` in crates/cli/tests/commands/reapply.rs.
- **Cost:** At a kernel that was ever emptied, restored or moved, each new ledger or escrow needs one call. The SDK has
  `kernel_may_have_lost_state`. A kernel with a new ID, or one that was emptied under 0.4, knows of no loss; see
  replacement-under-a-new-name-paid-twice.md.
