# Under a leader of 0.6, roster changes at a follower failed though all copies had them
- **Found by:** the independent test of operators' tools.
- **How it showed:** After a key's withdrawal, each roster command there said that no leader had saved it.
- **Cause:** 0.6 drops the note of whose a withdrawn key was, so its log never equalled the follower's amendments.
- **Fix:** That note decides no admission, and is left out of the comparison. Copies of this release still pass it on.
- **Cost:** None.
- **Test:** `a_leader_of_release_0_6_can_save_a_withdrawal` in crates/node/src/roster/amendments.rs. It was seen to fail without the fix.
