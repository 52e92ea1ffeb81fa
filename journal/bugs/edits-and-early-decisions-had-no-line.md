# Edits of `operators.toml`, and decisions that came during a start, had no line
- **Found by:** the independent test of membership (members/08, members/09).
- **How it showed:** A second key acted under a viewer's name, and five members were admitted, unrecorded.
- **Cause:** Lines were written as events, which are dropped while no kernel runs. An edit raised none.
- **Fix:** The store keeps which statements, operators and settings the record has. Each boot and each change records the difference, in the same commit.
- **Cost:** The first start of 0.7 records the charter and the operators once more.
- **Test:** `edits_of_the_operators_and_the_settings_are_recorded_once` in crates/cli/tests/commands/record.rs, and `decisions_that_a_kernel_had_before_it_ran_are_recorded_once`. Both were seen to fail without the fix.
