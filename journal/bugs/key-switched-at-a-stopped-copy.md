# A key that was rotated at a stopped copy locked that copy out

- **Found by:** the independent test of operators' tools (case operator/84).
- **How it showed:** The other copies refused its new key, and one crash then stopped the kernel.
- **Cause:** `key switch` looked only at its own copy's roster.
- **Fix:** With copies, it needs the copy running and the roster saved by a leader.
- **Test:** `a_stopped_copy_does_not_switch_to_a_key_that_the_others_may_refuse` in crates/cli/tests/commands/roster.rs.
- **Cost:** None.
