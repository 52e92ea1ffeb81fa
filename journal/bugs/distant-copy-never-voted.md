# Under traffic a distant copy never got a vote, or the lead
- **Found by:** the independent test of the copies (case copies/10; row 1.7).
- **How it showed:** The kernel confirmed on one disk for as long as traffic lasted.
- **Cause:** A copy had to be within 50 ms of the leader, which a longer round trip cannot be.
- **Fix:** A new copy votes once it is within 2 s. A hand-over allows for two round trips.
- **Test:** `a_distant_copy_gets_its_vote_and_can_be_handed_the_lead_under_traffic` in
  crates/copies/tests/copies/histories.rs.
- **Cost:** None.
