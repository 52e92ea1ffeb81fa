# The arbiter confirmed deals and rulings that the escrow had not carried out
- **Found by:** the independent test of money (cases money/19 and money/73; row 1.11).
- **How it showed:** `open` succeeded though the escrow had refused the settlement, and `release` succeeded though nothing
  was paid.
- **Cause:** The arbiter looked only at its own promise, and never at the escrow's answer.
- **Fix:** `open` waits until the escrow has the settlement, and otherwise passes its refusal on and keeps nothing. A
  ruling's call waits for the outcome, and fails if that is another.
- **Test:** `a_deal_that_the_escrow_refuses_is_not_opened_and_may_be_tried_again` and
  `a_release_fails_if_the_escrow_has_refunded_the_deal` in vats/arbiter/tests/three_days.rs.
- **Cost:** `open` and the rulings are not answered while the escrow is cut off, and rulings not while a ledger is. A ruling
  is still recorded at once.
