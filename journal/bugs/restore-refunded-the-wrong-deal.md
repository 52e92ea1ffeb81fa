# A restore refunded a funded deal that no one had ruled on
- **Found by:** the independent test of faults (faults/01).
- **How it showed:** A buyer had two deals, and spent the refund of the second. After a restore the first was refunded as `hold_lost`.
- **Cause:** A hold beside the escrow was freed before another kernel had the end. The restore brought it back, and the ledger guessed which deal had overdrawn the account.
  The model excused such a hold after any loss.
- **Fix:** The hold stays until a ledger elsewhere, a witness or the directory has the end. The ledger no longer guesses: after several losses only an account's
  sole hold gives way. The model now excuses only an end that all have forgotten, in two losses or more.
- **Cost:** Such a refund frees its money a round trip later. With the seller's ledger away it takes 0.5 s and one act of the log, and with the directory away too it waits.
  A deal within one kernel waits for its witness. An escrow with no directory frees it at once, as before.
- **Test:** `a_restore_brings_back_no_deal_whose_money_was_freed_and_refunds_no_other` and the one after it, which failed before the fix.
  The model fails without `DealIsFreedLast` or `LoggedEndStands`.
- **Again:** The same cause kept a ledger closed over its mandate's limit (ledgers/11). `a_restore_lists_no_conflict_over_the_limit_that_a_refunded_deal_had_freed` was written after the fix, so only that case was seen to fail.
