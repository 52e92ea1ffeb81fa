# After a prune, a paid payroll was "Paid 0", and a paid order `refused`

- **Found by:** the independent test by a new user (user/11).
- **How it showed:** Each row failed as `id_used`, just as a refunded one did. A paid or cancelled order was `queued`
  again.
- **Cause:** The hub dropped the outcome from the escrow's error, and the bank went by its lines alone.
- **Fix:** The hub gives `paid_before` or the refund. The bank queues only an ID that its ledger has as unused, and
  keeps payrolls' paid rows for ever.
- **Cost:** One call to the ledger for each queued order.
- **Test:** `a_pruned_id_is_still_called_paid_or_refunded` in vats/payments/tests/payments/answers.rs, which was
  seen to fail without the fix.
