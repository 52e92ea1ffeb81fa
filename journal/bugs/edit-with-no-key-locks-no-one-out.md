# An edit that left a member no key locked no one out

- **Found by:** the independent test of operators' tools (case operator/87).
- **How it showed:** `member reload` said that the roster was in force, and the member went on settling.
- **Cause:** The edit withdrew only the keys that this copy's file had listed, and another copy had added one.
- **Fix:** Such an edit withdraws every key in force. `member reload` names any other key in force that the file lacks.
- **Test:** `an_edit_that_leaves_a_member_no_key_withdraws_those_that_other_copies_added` in crates/cli/tests/commands/roster.rs.
- **Cost:** None.
