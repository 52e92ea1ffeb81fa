# A request that was refused as `no_alias` kept its ID

- **Found by:** the independent test of banks (banks/05).
- **How it showed:** The corrected request was `id_used`, and the alias's next holder was billed.
- **Cause:** Only the call that had stored a request forgot it.
- **Fix:** It is forgotten at any lasting refusal until a payer's bank has had it. After that it is `open`.
- **Cost:** None.
- **Test:** `a_request_that_no_payer_has_had_leaves_its_id_unused` in vats/payments/tests/payments/requests.rs,
  which was seen to fail without the fix.
