# A withdrawn operator still read a copy that was cut off
- **Found by:** the independent test of admitted faults (admitted/16).
- **How it showed:** `status` and the lists of members and operators were answered there.
- **Cause:** A copy asked another who the operators are only before a change.
- **Fix:** It asks before every request.
- **Cost:** A round trip between copies for each remote request. A copy that reaches no other cannot be looked at through its admin port.
- **Test:** `any_copy_takes_commands_and_one_that_missed_a_withdrawal_answers_nothing` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
