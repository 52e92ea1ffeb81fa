# A prune made an old queued payment unpayable

- **Found by:** the independent test of a user's tasks (user/28).
- **How it showed:** It ended as `refused`, with the code `too_old`.
- **Cause:** Its dated ID had no key yet when the escrow's or the ledger's floor passed its date.
- **Fix:** The bank has its ledger mark the ID while that is known to be unused. The mark exempts it from the floor, and
  goes with its key. An escrow leaves an ID that is its payer's own to that ledger's floor.
- **Cost:** One row for each queued payment with a dated ID.
- **Test:** `no_prune_makes_a_queued_payment_too_old_or_lets_it_be_paid_twice` in
  vats/payments/tests/payments/queues.rs, which was seen to fail without the fix.
