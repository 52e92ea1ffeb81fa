# One funded deal of 0.5 kept a moved ledger closed
- **Found by:** the independent test of recovery (recovery/08).
- **How it showed:** Every payment there was refused until the deal was ruled on.
- **Cause:** A book failed at any undecided old record.
- **Fix:** It lists a funded deal, and only a ledger that lacks the hold waits.
- **Cost:** None.
- **Test:** `a_funded_deal_of_0_5_keeps_no_moved_ledger_closed` in vats/settlement/tests/settlement/old_stores.rs, which failed before the fix.
