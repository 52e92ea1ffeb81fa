# A screen that was deployed again after a restore declined what was agreed
- **Found by:** the independent test of ledgers.
- **How it showed:** An agreed payment was refunded, since its legs gave no `ledger`.
- **Cause:** Only the lost screen knew which ledger each leg meant.
- **Fix:** The memo that the ledgers keep names the ledger of each leg that can mean only one.
- **Cost:** An address for each leg of a memo. A new screen still refuses to `agree` to a leg with no `ledger` until that ledger's `screen` is called, and says so.
- **Test:** `a_screen_that_is_deployed_again_after_a_restore_accepts_what_was_agreed` in vats/payments/tests/payments/screening.rs, which failed before the fix.
