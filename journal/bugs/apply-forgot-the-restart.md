# `apply` succeeded though the kernel needed a restart
- **Found by:** the independent test of the operator's tools, and that of suspicions (operator/07, suspicions/38).
- **How it showed:** A second run said "Nothing to change" while the old port or name was in use.
- **Cause:** It compared the file with `kernel.toml`, which the first run had rewritten.
- **Fix:** The process reports the name, ports and TLS files that it began with.
- **Cost:** A field, `started_as`.
- **Test:** `a_new_name_or_port_is_waited_for_until_the_kernel_has_restarted` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
