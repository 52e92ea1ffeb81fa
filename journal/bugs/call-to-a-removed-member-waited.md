# A new call by name to a removed member waits without end (open)
- **Found by:** the independent test of the Rust SDK (sdk/07).
- **How it shows:** No answer comes, where a member that was never met gives `NoSuchObject`.
- **Cause:** An existing pair is taken before the roster is asked.
- **Tried, and undone:** Asking the roster first cured the case. But an escrow takes `NoSuchObject` for a lost ledger, so a member that was removed for 2.5 s
  had committed legs left in doubt, as `changes_of_members_and_keys_break_no_invariant` showed. That is worse than the wait. A cure needs an error that tells a removal from a loss.
- **Not yet tried:** An escrow could take that error as it takes a full outbox, and stall the link. One of 0.6 would still leave legs in doubt.
- **Test:** `known_issue_a_call_by_name_to_a_member_that_was_removed_waits` in lab/sim/tests/scenarios/grants.rs.
