# Members that were down when an incarnation began let the ended one back in
- **Found by:** the independent test of the core (core/05).
- **How it showed:** The ended incarnation passed its muster, and a member ran its calls.
- **Cause:** The new incarnation took a member's probe for its greeting, though a probe saves nothing. A restart also forgot whom it had yet to greet.
- **Fix:** Any hello that shows a member not to know this incarnation has it dialled for a link. Probes go on for ever, so nothing need be stored.
- **Cost:** After a restore, one link with each later newcomer.
- **Test:** `a_member_that_was_down_when_an_incarnation_began_fences_the_ended_one` in crates/cli/tests/node/replaced.rs, seen to fail without the fix.
