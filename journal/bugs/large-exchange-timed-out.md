# An agreed exchange for over half of a limit always timed out

- **Found by:** the independent test of banks (banks/01).
- **How it showed:** It was refunded as `timed_out`.
- **Cause:** The hook waited for a leg that its ledger had put off, and the firm try waited for the hook.
- **Fix:** A try that has ended, or is put off, waits for no hook's vote.
- **Cost:** A hook may be asked about an attempt that has ended.
- **Test:** `an_exchange_may_take_most_of_a_limit` in vats/payments/tests/payments/screening.rs, which was seen to
  fail without the fix.
