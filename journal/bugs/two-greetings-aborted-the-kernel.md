# A member aborted a kernel with two greetings and one entry
- **Found by:** the independent test of peers (case peers/01; row 1.5).
- **How it showed:** The process aborted with "unacknowledged entries are stored".
- **Cause:** A greeting could claim to have an entry that was numbered but not yet in a chunk, and the next number was then
  taken for a chunk's key.
- **Fix:** Such a greeting is refused, since the entry cannot have left.
- **Test:** `a_greeting_that_claims_an_entry_which_has_not_been_stored_is_refused` in lab/sim/tests/scenarios/nonsense.rs.
- **Cost:** None.
