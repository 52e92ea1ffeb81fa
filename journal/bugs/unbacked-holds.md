# A client with no money blocked a mandate
- **Found by:** the review of admitted limits (admitted/27).
- **How it showed:** While its bank was down, its hold kept a funded payment out.
- **Cause:** A payee's hold lasted for any timeout.
- **Fix:** A refusal for room makes the escrow drop its tries there whose payer has been silent for 5 s. Dropping them always would fail payments in every short cut. Another escrow's holds under the same mandate still stay.
- **Cost:** Those tries must be repeated.
- **Test:** `a_hold_whose_payer_stays_silent_gives_way_to_another_payment`. It was seen to fail without the fix.
