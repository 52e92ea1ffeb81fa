# A kernel that inherited an ignored SIGCHLD could compile nothing

- **Found by:** the independent test of the fixes to the sandbox (case vats/42).
- **How it showed:** After an upgrade of the program, no vat ran.
- **Cause:** Modules had just moved to a child process, whose exit status the system then discards.
- **Fix:** The kernel installs a handler for the signal as it starts.
- **Test:** `a_kernel_that_inherits_an_ignored_sigchld_compiles_modules` in crates/cli/tests/commands/upgrade.rs.
- **Cost:** None.
