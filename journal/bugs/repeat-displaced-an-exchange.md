# A repeat at a second escrow got an agreed exchange refunded

- **Found by:** the independent test of banks (banks/07).
- **How it showed:** A third of those that were sent to two escrows at once were `screened`.
- **Cause:** The screen kept only the latest attempt.
- **Fix:** It keeps each open one. A proposal with none of the agreed accounts is no attempt.
- **Cost:** None.
- **Test:** `a_second_attempt_does_not_displace_an_agreed_exchange` in vats/payments/tests/payments/races.rs, which
  was seen to fail without the fix.
