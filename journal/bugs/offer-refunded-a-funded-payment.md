# A queued payment that waited for a limit got funded ones refunded

- **Found by:** the independent test of banks (banks/08).
- **How it showed:** Some payments of 200 were refunded from accounts with 995.
- **Cause:** Each offer holds its payer's money until the payee's refusal comes round, and that hold counted towards a
  refund.
- **Fix:** The ledger lists the holds of tries that may wait. If only those are in the way it gives `busy`, and the bank
  tries again for 5 s.
- **Cost:** One more row for each such hold, as of a payroll's row.
- **Test:** `an_offers_hold_refunds_no_other_payment` in vats/payments/tests/payments/queues.rs, which was seen to
  fail without the fix.
