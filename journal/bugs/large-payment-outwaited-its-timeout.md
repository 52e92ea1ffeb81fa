# A large payment outwaited its timeout
- **Found by:** the independent test of money (money/08).
- **How it showed:** It had no answer while its payee's ledger was down.
- **Cause:** The firm try began only once every ledger had confirmed the drop of the first.
- **Fix:** It begins once the payers have.
- **Cost:** None.
- **Test:** `a_large_payment_times_out_though_its_payee_is_cut_off_after_its_vote`, which failed before the fix.
