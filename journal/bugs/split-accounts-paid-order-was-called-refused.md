# An order that 0.6 had paid from a split-off account was called refused
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** A hub of 0.6 paid it and died. An upgraded spare hub answered `not_allowed`, which the bank took to mean unpaid.
- **Cause:** The refusal of such debits came before any ledger was asked, and the bank's own ledger does not have the ID.
- **Fix:** Before it refuses, the hub asks the split-off ledger, by a void that is short of funds. If the ID has ended, it answers as for any repeat.
- **Cost:** One more try for each such refusal, which waits for that ledger. If the void is declined for another reason, as for an account with no floor or outside the last range, the ID is refunded.
- **Test:** `what_0_6_paid_from_a_split_off_account_is_called_paid_at_a_spare_hub`, which failed before the fix.
