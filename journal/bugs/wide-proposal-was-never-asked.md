# A settlement of 150 screened legs was refunded unasked

- **Found by:** the independent test of a user's tasks (user/16).
- **How it showed:** Its code was `screened`.
- **Cause:** A question was at most 4,096 bytes.
- **Fix:** It may have 128 KiB, which holds 1,000 legs, and a page ends by bytes too.
- **Cost:** None.
- **Test:** `a_proposal_of_a_thousand_legs_is_asked_about` in vats/payments/tests/payments/screening.rs, which was
  seen to fail without the fix.
