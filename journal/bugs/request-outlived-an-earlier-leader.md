# In a rolling upgrade a follower kept its request for a new incarnation
- **Found by:** a test of the fix for leads/09 (case copies/41).
- **How it showed:** Handed the lead, it ended the live incarnation.
- **Cause:** A request was dropped only on word of the incarnation, which a leader of 0.4.0 does not send.
- **Fix:** Such a leader settles it by leading, as it did.
- **Test:** `a_leader_of_an_earlier_release_settles_the_incarnation_too` in crates/copies/tests/copies/histories.rs.
- **Cost:** None.
- **Since 0.6:** copies of 0.4 are not spoken to, and the code and tests for them are gone.
