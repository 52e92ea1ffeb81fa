# A key that was withdrawn while the kernel started stayed in force

- **Found by:** the independent test of leads (case leads/23; row 1.14).
- **How it showed:** The command succeeded, and the key went on making writes.
- **Cause:** The kernel read the roster before it had an admin socket, and the command took any failure to reach it for a stopped kernel.
- **Fix:** The kernel reads the roster again once it has the socket. The command fails unless it reloads, or nothing listens.
- **Test:** `a_key_that_is_withdrawn_while_the_kernel_starts_is_not_in_force` in crates/cli/tests/commands/roster.rs.
- **Cost:** None.
