# A test of the libraries raced a recovery
- **Found by:** a run on a busy machine.
- **How it showed:** `test_a_payment_whose_key_a_restore_has_lost_reaches_the_escrow_again` got `pending` in place of "yet to recover".
- **Cause:** The restored escrow could fetch the payment from its payer's ledger before the repeat came. Both answers are right. Keeping only the payee's ledger paused, the first guess, still failed 3 times in 12.
- **Fix:** Both ledgers are paused until the repeat has its answer. The assertion is the same.
- **Test:** That one.
- **Cost:** None.
