# A request to an account outside the mandate could not be declined

- **Found by:** the independent test by a new user (user/23).
- **How it showed:** `decline` failed, and the request was `open` after its expiry.
- **Cause:** A decline is a settlement that debits the account.
- **Fix:** If no hub takes the void and none can pay the ID, the bank's own note ends it. A refused expiry reads as
  `expired`.
- **Cost:** None.
- **Test:** `a_request_to_an_account_outside_the_mandate_is_declined_or_expires` in
  vats/payments/tests/payments/requests.rs, which was seen to fail without the fix.
