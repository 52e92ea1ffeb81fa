# A request was paid twice once its bank was renamed

- **Found by:** the independent test of clients and shipped vats.
- **How it showed:** The payer was shown it under both names.
- **Cause:** Its ID has the hub's present name for the payee's bank.
- **Fix:** The hub passes that bank's address, and the payer's bank keeps the name under which each request came first.
- **Cost:** A row for ever for each request.
- **Test:** `a_request_stays_one_when_its_bank_is_renamed` in vats/payments/tests/payments/requests.rs, which was
  seen to fail without the fix.
