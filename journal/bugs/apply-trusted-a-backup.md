# `apply` during a recovery undid a change by hand, unasked
- **Found by:** the independent test of operators' tools.
- **How it showed:** A mandate that had been narrowed to nothing paid again.
- **Cause:** The ledger answered for drift from its backup. The call then waited for the log, and overwrote the replayed change.
- **Fix:** `apply` gives and opens nothing at a closed party that waits for its directory. It still revokes there.
- **Cost:** It exits with 3 meanwhile.
- **Test:** `nothing_is_given_by_a_ledger_that_has_yet_to_hear_what_was_changed_by_hand` in crates/cli/tests/commands/by_hand.rs. It was seen to fail without the fix.
