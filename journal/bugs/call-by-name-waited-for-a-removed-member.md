# A call by name to a member that had been removed waited without end
- **Found by:** it was known issue W20.
- **How it showed:** If the two had met, the call went into an outbox that is never sent. If not, it failed at once, as the documents say.
- **Cause:** The roster was looked at only when the member had no pair.
- **Fix:** It is looked at first. Calls that are in the outbox already stay there, since the member may return.
- **Test:** `a_call_by_name_to_a_member_that_was_removed_fails_at_once` in lab/sim/tests/scenarios/grants.rs, which was the expected failure.
