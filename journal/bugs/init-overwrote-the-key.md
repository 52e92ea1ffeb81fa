# `init` overwrote a kernel's key
- **Found by:** the independent test of earlier leads (case leads/15; row 1.8).
- **How it showed:** In a directory that lacked only kernel.toml, `run` suggested `init`, which replaced the key and the
  roster.
- **Cause:** It looked only for kernel.toml.
- **Fix:** `init` refuses a directory with a key, a roster or a store, and `run` says which file is missing.
- **Test:** `init_refuses_a_directory_that_has_any_part_of_a_kernel` in crates/cli/tests/commands/lives.rs.
- **Cost:** None.
