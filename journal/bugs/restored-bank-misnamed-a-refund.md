# A restored bank called refunded payments refused, or unknown
- **Found by:** the independent test of ledgers.
- **How it showed:** `payment` said `refused` of an order that had been given again and refunded. `cancel` of another refunded one gave `no_payment`.
- **Cause:** The bank did not ask its ledger about a refused order, and `cancel` ignored the ledger's word of a refund.
- **Fix:** The ledger is asked about every order that is neither open nor final. Both calls give the error `refunded_before`.
- **Cost:** One local call for each look at a refused order.
- **Test:** `a_restored_bank_calls_no_refunded_payment_refused_and_cancels_none_as_unknown` in vats/payments/tests/payments/losses.rs, which failed before the fix.
