# `cancel` answered, and the payment was paid later

- **Found by:** the independent test of banks (banks/13).
- **How it showed:** A `cancel` just behind its `pay` gave `queued` or `no_payment`.
- **Cause:** It looked once, while `pay` still waited for the ledger or for an alias.
- **Fix:** `pay` marks its ID as arriving before its first await. `cancel`, `accept` and `decline` look again until they
  have a final outcome, or give `under_way`.
- **Cost:** A row is written and deleted for each order.
- **Test:** `a_cancellation_that_follows_its_payment_at_once_ends_it` in vats/payments/tests/payments/answers.rs,
  which was seen to fail without the fix.
