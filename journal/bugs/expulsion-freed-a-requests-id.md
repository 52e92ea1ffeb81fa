# An expulsion freed the ID of a request that its payer had

- **Found by:** a review of requests.
- **How it showed:** A second payer could be asked under the same ID.
- **Cause:** The first presenting had no answer, and the hub's `no_bank` was taken to mean that no payer's bank had it.
- **Fix:** After a presenting with no answer, only the payer's bank can free the ID.
- **Cost:** Until that bank is back, or a day after the expiry, a repeat gives `under_way`.
- **Test:** `a_request_that_an_expelled_bank_may_have_keeps_its_id` in vats/payments/tests/payments/requests.rs,
  which was seen to fail without the fix.
