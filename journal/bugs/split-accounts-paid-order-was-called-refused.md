# An order that 0.6 had paid from a split-off account was called refused
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** A hub of 0.6 paid it and died. An upgraded spare hub answered `not_allowed`, which the bank took to mean unpaid.
- **Cause:** The refusal of such debits came before any ledger was asked, and the bank's own ledger does not have the ID.
- **Fix:** Before it refuses, the hub asks the split-off ledger about the ID. If the ID has ended, it answers as for any repeat.
- **Cost:** Each such refusal waits for that ledger.
- **Test:** `what_0_6_paid_from_a_split_off_account_is_called_paid_at_a_spare_hub`, which failed before the fix.
- **Still open:** Independent tests of this fix found that a spare hub with no mandate for the account still refuses, as under 0.6. And an order with that ID on other terms stays queued, or is called refunded at a spare hub, where 0.6 says `id_used`. By reading, the bank asks only its own ledger. No fix was tried for either.
