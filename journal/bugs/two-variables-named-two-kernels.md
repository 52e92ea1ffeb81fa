# With `VATKEEP_DIR` and `VATKEEP_REMOTE` both set, a command went to the other kernel
- **Found by:** the independent test of users' steps (user/21).
- **How it showed:** Money was created at the remote one, in silence.
- **Cause:** Only a typed `-d` was checked.
- **Fix:** The two variables together are refused. A typed `--remote` still wins over `VATKEEP_DIR`.
- **Cost:** None.
- **Test:** `a_command_is_refused_if_its_variables_name_two_kernels` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
