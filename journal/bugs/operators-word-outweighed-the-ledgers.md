# After `never_restored`, a replacement escrow called a paid ID refunded
- **Found by:** the independent test of money (case money/72).
- **How it showed:** The reason of the refund itself said that the leg had been applied.
- **Cause:** `never_restored` could not tell a replacement from an escrow of 0.3, and an escrow that believed it had
  forgotten nothing ignored what ledgers said.
- **Fix:** Only an escrow that came from 0.3 takes `never_restored`. Any escrow that a ledger tells of an earlier leg treats
  the settlement as a repeat.
- **Test:** `a_ledgers_word_that_an_id_was_paid_counts_for_more_than_an_escrows_that_it_has_forgotten_nothing` and
  `an_escrow_that_replaces_a_lost_one_under_its_name_does_not_pay_again` in vats/settlement/tests/settlement/once.rs.
- **Cost:** None.
