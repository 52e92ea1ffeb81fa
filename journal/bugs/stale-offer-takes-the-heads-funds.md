# A queued payment took the funds of one with a higher priority
- **Found by:** the `scheme` load, with failing syncs at the hub, and later at the bank.
- **How it showed:** An order of 1 was offered from an empty account while the hub was away. One of 1,000 was queued ahead of it, 1,000 came, and the 1 was paid.
- **Cause:** An offer asked the ledger whether there were funds, and could do so long after it left. Reading found two more ways: a pass went on behind an order that it had passed though a new head had come, and a restored bank chose its next order before it had its log back.
- **Fix:** No offer leaves until the ledger shows its funds and the queue is whole, and no newcomer is ahead of it. One that has left is the head, and is listed so.
- **What failed:** With only the check of funds, a short order to a mistyped bank would hold up the queue until its deadline. So the hub vets a short order once, which cannot pay it. The comparison with 0.7.0 then showed the same of an order over its account's limit, so the bank reads the controls too.
- **Cost:** A short order to a frozen or missing account is now refunded only once it is funded.
- **Test:** `what_was_queued_while_the_hub_was_away_does_not_take_the_heads_funds` and the three after it in vats/payments/tests/payments/queues.rs.
- **Second fix:** An offer that had left with its funds could still come after an unqueued payment had taken those, and take new ones from a higher priority. Nothing can call it back from an absent hub, so the ledger decides (`bank/turns.rs`). It turns back every queued ID but those that the bank has let leave, and a newcomer takes that from those behind it. One that passes another must leave that one's funds at the ledger too. After a restore, offers wait until the bank has its queues back. `queued` no longer lists one that has left first.
- **Wrong guess:** It had no cure, since a payment that has left cannot be overtaken. Barring only the offers that the bank knows of would not do either: a restore forgets them.
- **Cost:** Three calls within the kernel for each queued payment, and two look-ups for each offer.
- **Test:** `an_offer_that_has_left_does_not_take_the_funds_of_a_later_and_higher_priority` and `a_funded_payment_that_has_left_is_listed_and_paid_in_its_turn` failed before it.
