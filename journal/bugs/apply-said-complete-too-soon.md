# `apply` exited with 0 while an abandoned call could undo it, or a member had no key
- **Found by:** the independent test of the operator's tools (cases operator/509 and 506).
- **How it showed:** A mistaken `connect` waited for a peer, and ended after the corrected one, so a teller led to the wrong ledger. A file whose only key for a
  member had been withdrawn gave "Nothing to change".
- **Cause:** A new call replaced the record of one that was still open. A key that was left out was only a line on stderr.
- **Fix:** The earlier call must end first. Both are reported as waiting, with exit code 3.
- **Test:** `a_call_that_was_given_up_must_end_before_another_is_made_for_its_reference` and `a_file_that_leaves_a_member_with_no_key_is_not_complete` in
  crates/cli/tests/commands/reapply.rs.
- **Cost:** A slip that names a peer which is away holds up that one reference until the peer returns or is retired.
