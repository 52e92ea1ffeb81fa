# `why` implied that a payment of 4 s was quick
- **Found by:** an independent test by a new user.
- **How it showed:** The payee's bank was paused. The escrow had no timeline, and the payer's kernel found nothing.
- **Cause:** The wait was for the alias, before the escrow had the payment, and only the escrow kept times.
- **Fix:** A bank keeps each wait of 250 ms or more, and `why` reads them as it does an escrow's evidence. The hub says how long the payee's bank took, so that its own absence is not blamed on that.
- **Cost:** A row for each slow payment, until it is pruned.
- **Test:** `a_bank_says_whom_a_slow_payment_waited_for` in vats/payments/tests/payments/answers.rs.
