# A refused deal's buyer released its successor
- **Found by:** the independent test of money (money/01).
- **How it showed:** A `release` just after a repeated `open` paid the new deal.
- **Cause:** The party was checked before an `await`, and the deal then found by name.
- **Fix:** Every step finds the deal by its attempt.
- **Cost:** None.
- **Test:** `a_refused_deals_party_cannot_decide_the_one_that_is_being_opened_in_its_place`. It was seen to fail without the fix.
