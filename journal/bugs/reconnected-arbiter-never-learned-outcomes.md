# After `connect`, an arbiter never learned how its open deals had ended
- **Found by:** the independent test of the money fixes (case money/660).
- **How it showed:** `outcome` was `PeerRestarted` for good, and `release` of a paid deal failed.
- **Cause:** It asked the escrow again only after an answer of "pending".
- **Fix:** It also asks after any rejection that is not the escrow's own refusal, and says so if the escrow has forgotten the deal.
- **Test:** `an_arbiter_with_a_new_desk_learns_how_the_deals_that_were_open_have_ended` and the test after it, in vats/arbiter/tests/three_days.rs.
- **Cost:** None.
