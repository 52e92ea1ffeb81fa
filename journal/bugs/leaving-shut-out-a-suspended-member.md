# `charter leave` and `join` shut out a member that had once rotated its key
- **Found by:** the independent test of operators' tools.
- **How it showed:** It was suspended at the time, and was still refused after its reinstatement.
- **Cause:** Leaving withdraws the charter's withdrawn keys here too, and since [an earlier fix](withdrawn-key-signed-its-way-back.md) that refuses what they had added. Only active members' keys got a warrant of their own.
- **Fix:** A suspended member's keys get one too.
- **Cost:** None.
- **Test:** `a_member_that_had_rotated_and_was_suspended_while_a_kernel_left_and_joined_comes_back` in crates/cli/tests/commands/thefts.rs. It was seen to fail without the fix.
