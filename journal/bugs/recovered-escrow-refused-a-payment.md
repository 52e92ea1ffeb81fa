# An escrow that said it had recovered refused the next payment
- **Found by:** CI, where `bench recover` failed now and then.
- **How it showed:** `recovery` waited for no one, and a payment got `ledger_unavailable`: in 2 of 24 runs on a busy machine, and in 4 of 4 with round trips of
  100 ms.
- **Cause:** A session ended its wait for a ledger, and opened the link only after one more greeting.
- **Fix:** The link opens in the crank that ends the wait, unless the ledger wants a book too. All of 32 runs then passed, 8 of them with those round trips.
- **Cost:** None.
- **Test:** `an_escrow_that_says_it_has_recovered_takes_a_payment_at_once` in vats/settlement/tests/settlement/gate.rs, which failed before the fix.
