# A pruned request's ID could be given to another payer

- **Found by:** the independent tests by a new user and of clients' records (user/17, record/05).
- **How it showed:** The new request was `paid` at once, went to the old payer, or was paid a second time.
- **Cause:** `prune` deleted the only record that had the payer, and the payer's bank did not look at the alias of an ID
  that it knew.
- **Fix:** The terms and the end stay. Where a restore has left only a line, the payer's bank must be that line's, and
  that bank checks that the alias is or was the account's. It opens no request that has ended.
- **Cost:** A row for ever for each request. One that 0.6 pruned after its payment is `id_used`, whoever is asked.
- **Test:** `a_requests_id_keeps_its_terms_and_its_end_through_a_prune_or_a_restore` in
  vats/payments/tests/payments/requests.rs, which was seen to fail without the fix.
