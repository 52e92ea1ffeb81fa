# An order that 0.6 had paid from a split-off account was called refused
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** A hub of 0.6 paid it and died. An upgraded spare hub answered `not_allowed`, which the bank took to mean unpaid.
- **Cause:** The refusal of such debits came before any ledger was asked, and the bank's own ledger does not have the ID.
- **Fix:** Before it refuses, the hub asks the split-off ledger about the ID. If the ID has ended, it answers as for any repeat.
- **Cost:** Each such refusal waits for that ledger.
- **Test:** `what_0_6_paid_from_a_split_off_account_is_called_paid_at_a_spare_hub`, which failed before the fix.
- **Second fix:** A spare hub with no mandate for the account still refused, and the ID on other terms was queued, or called refunded. The bank believed its own ledger, which calls every ID unused at an account that it lacks. It now asks the keeper through the hub, and the keeper's silence is an error to repeat. `a_spare_hub_with_no_mandate_does_not_disown_what_0_6_paid_from_a_split_off_account` and the test after it failed before that.
- **Third fix:** A spare hub that was never given the split said `no_account`. If the ledger or its bank has run 0.6, and the ledger has met more than one escrow, the bank now gives an error to repeat, which names `split`. With one escrow, that knows every split, so a mistyped account is still refused for good. `a_spare_hub_that_lacks_a_split_does_not_disown_what_0_6_paid_from_there` failed before it.
