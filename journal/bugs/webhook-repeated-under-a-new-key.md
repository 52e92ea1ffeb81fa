# A webhook told of one refund under two keys

- **How it showed:** After restores under random load, an escrow listed a refund by another try of its ID, and the worker gave that row a new key.
- **Cause:** The key was a digest of all but five fields. Another try has another time of submission, and perhaps another payee or reference. A notice's code and a line's escrow can change too.
- **Fix:** Each kind of row names the fields that make it one event.
- **Test:** `a_refund_by_another_try_is_the_same_event_and_another_payers_is_not`, `a_notice_or_a_line_that_comes_back_in_other_words_is_the_same_event`. They have such rows written out, and restore nothing.
