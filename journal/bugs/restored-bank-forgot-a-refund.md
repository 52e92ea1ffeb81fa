# A restored bank said that a refunded payment did not exist

- **Found by:** the independent test of banks (banks/03).
- **How it showed:** `payment` gave `null` for one that was not queued.
- **Cause:** A refund has no line, and the bank's record was lost.
- **Fix:** The ledger has the ID as refunded, so `payment` gives the error `refunded_before`.
- **Cost:** On a kernel that was ever restored, a pruned refund gives that too.
- **Test:** `a_restored_bank_does_not_call_a_refunded_payment_unknown` in vats/payments/tests/payments/losses.rs,
  which was seen to fail without the fix.
