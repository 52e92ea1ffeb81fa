# `copies hand-over` at a follower passed the lead, and reported a failure
- **Found by:** the independent test of users' steps (user/08).
- **How it showed:** More than half ended as `Interrupted`.
- **Cause:** The relay to the leader closed as the lead moved, before the answer.
- **Fix:** The command then waits to see which copy leads.
- **Cost:** None.
- **Test:** `a_hand_over_that_is_asked_of_a_follower_is_not_reported_as_interrupted` in crates/cli/tests/commands/copies.rs. It was seen to fail without the fix.
