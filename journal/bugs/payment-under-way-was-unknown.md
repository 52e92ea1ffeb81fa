# A bank denied a payment that was under way

- **Found by:** the independent test by a new user (user/14).
- **How it showed:** With the money on hold, `payment` gave `null` and `cancel` gave `no_payment`. It then committed.
- **Cause:** An order that was not queued was stored only with its outcome.
- **Fix:** It is stored as `pending` in the crank that sends it, and forgotten only once each sending is known to have
  done nothing.
- **Cost:** Two more writes for each payment. Clients meet the outcome `pending`.
- **Test:** `a_payment_that_is_under_way_is_pending` in vats/payments/tests/payments/answers.rs, which was seen to
  fail without the fix.
