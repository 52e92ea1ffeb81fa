# While a home was away, every handoff of its objects added a claim to the taker's outbox
- **Found by:** a review of the fix for a second giver (case core/42). No release has it.
- **How it showed:** 1,000 calls that named one object left 1,001 entries in an outbox limited to 100, and the taker's own send was refused.
- **Cause:** the taker claimed again whenever any claim to that home was unanswered, whatever its object and its giver.
- **Fix:** an import has a row until its first claim is answered, which lists its givers. Only a giver that is not listed there
  causes another claim. A claim that 0.4.0 made has no such row, so its second giver is released at once.
- **Test:** `repeated_handoffs_do_not_fill_the_outbox_to_a_home_that_is_away` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** one more short-lived row for each claimed import. Kernel rows have one more table.
