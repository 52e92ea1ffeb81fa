# `charter submit` said "In force" at a kernel that did not read the charter
- **Found by:** the independent test of operators' tools.
- **How it showed:** The kernel still ran 0.5, and went on answering a suspended member.
- **Cause:** The command wrote the file and asked for a reload, which any release grants.
- **Fix:** `join` and `submit` first ask a question that only a release with charters knows, and refuse if it does not.
- **Cost:** None.
- **Test:** `the_charter_is_not_given_to_a_running_kernel_that_would_ignore_it` in crates/cli/tests/commands/governors.rs, which plays such a kernel at the admin socket. It was seen to fail on 0.6.0.
