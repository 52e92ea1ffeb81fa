# A bar stopped another payer's payment
- **Found by:** An independent test, case answers/08.
- **Showed as:** After an upgrade, an accepted payment was refunded as `declined`, because another payer's offer with the same ID and deadline had been released. A clock that went back did the same.
- **Cause:** A bar was only an ID and a deadline.
- **Fix:** A payee's bank also names 64 bits of the details' hash. The ledger reads those from the reference.
- **Left:** Payments whose details are equal too still share a bar. A bar still covers any details where the bank cannot know them: for an offer that a restore lost, and for its own order that it gives up.
- **Cost:** One more look-up at each ledger for a payment with details.
- **Tests:** `bank_rules::an_offer_that_is_called_off_bars_no_other_payers_payment`, `ledger_rules::a_bar_with_a_hash_stops_only_the_payment_with_that_hash`.
