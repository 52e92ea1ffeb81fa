# A reopened ledger paid an order that had been called refunded
- **Found by:** reading the fix for fast clocks (E30).
- **How it showed:** A bank of 3ff6ef27 gave up an order under a fast clock, on its ledger's word that the deadline had passed for good. The upgrade lowered that floor, and the order, which was still on its way, committed.
- **Cause:** The bank barred what it remembered before it had the floor lowered, and it does not remember all.
- **Fix:** The floor is never lowered. The bank [exempts each new payment](../deadlines-are-barred-by-name.md#a-ledger-that-is-shut-already) that is under it. The search for released offers is gone.
- **Tests:** `a_ledger_that_a_fast_clock_has_shut_pays_new_payments_and_none_that_was_on_its_way`, in `core_rules.rs`, and two in `ledger_rules.rs`, which now call `exempt_payments` in place of `reopen_deadlines`.
- **Cost:** While a floor is ahead of the clock, one call for each batch, and a row for each payment until it is pruned.
