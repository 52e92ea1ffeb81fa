# A ledger opened without the settlements of 0.5 whose legs named its root
- **Found by:** the independent test of recovery (recovery/04).
- **How it showed:** Payer and payee both had the money.
- **Cause:** A book passed over legs whose ledger had only a number.
- **Fix:** The book waits for `identify`, and says so.
- **Cost:** An operator acts, after a restore from before the upgrade.
- **Test:** `a_book_waits_until_the_legs_that_name_no_ledger_are_identified` in vats/settlement/tests/settlement/old_stores.rs, which failed before the fix.
