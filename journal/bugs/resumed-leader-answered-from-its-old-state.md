# A resumed leader of three answered from its old state
- **Found by:** a review of the known losses, with a trial in the copies' world.
- **How it showed:** The leader's machine was put back with its memory, and nothing else failed. It confirmed new records in the places of ones that it had forgotten, in 100 of 100 seeds, with two copies and with three.
- **Cause:** Its followers acknowledged entries with the same index and term as its new ones. Only four copies compared digests.
- **Fix:** Every log is guarded. One from 0.7 gets a change of members that changes only that, as soon as this release leads. A busy leader still spares its later follower, and drops what it had saved up in an earlier term, whose proof it could no longer make.
- **Wrong guess:** With the guard, the expected failure for a resumed follower stopped failing. That was luck: the dead leader's last heartbeat was still on its way. The test now lets the wire drain first.
- **Cost:** 14 bytes in each record, and about 35 in each message between copies.
- **Tests:** `a_resumed_leader_of_two_or_three_answers_nothing_from_its_old_state` and `copies_from_0_7_are_guarded_though_their_members_never_change` in crates/copies/tests/copies/resuming.rs, both seen to fail without the fix.
