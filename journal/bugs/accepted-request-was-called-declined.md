# A request that its payer had accepted was called declined

- **Found by:** the independent test of clients' records (record/04).
- **How it showed:** Its payment timed out, and the payee was told `declined`.
- **Cause:** Every refund but an expiry had that state.
- **Fix:** Any that is no decline has the new state `failed`.
- **Cost:** A hub, bank or typed client of 0.6 gets an error for such a request.
- **Test:** `a_request_that_was_accepted_and_refunded_is_not_called_declined` in
  vats/payments/tests/payments/requests.rs, which was seen to fail without the fix.
