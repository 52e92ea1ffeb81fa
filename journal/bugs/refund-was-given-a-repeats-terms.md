# A refund was given a repeat's terms, or a guessed reason
- **Found by:** `bank_rules::no_answer_about_an_id_takes_back_an_earlier_one`, and an independent load (two amounts under one ID were both told `expired`). Case banks/14 has the same symptom, with its cause in the escrow.
- **Showed as:** An ID that had been refunded was later `cancelled` or `expired` for another amount, or was still `queued`. After a restore, one that had been `cancelled` was `expired`.
- **Cause:** All voids of an ID are one settlement, so each that is sent looks like the first. `cancel` also took the hub's `id_used` to mean that no hub would take the void. A restored bank chose the reason by its clock.
- **Fix:** Only the stored order takes a void's end, and any other gets `refunded_before`. So does a pending order that is cancelled after its ID was refunded. A refund under an open order's ID ends that order at once. Past its deadline, a lost reason is not guessed.
- **Cost:** None.
