# An order that 0.6 had paid from a split-off account was called refused
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** A hub of 0.6 paid it and died. An upgraded spare hub answered `not_allowed`, which the bank took to mean unpaid.
- **Cause:** The refusal of such debits came before any ledger was asked, and the bank's own ledger does not have the ID.
- **Fix:** Before it refuses, the hub asks the split-off ledger about the ID. If the ID has ended, it answers as for any repeat.
- **Cost:** Each such refusal waits for that ledger.
- **Test:** `what_0_6_paid_from_a_split_off_account_is_called_paid_at_a_spare_hub`, which failed before the fix.
