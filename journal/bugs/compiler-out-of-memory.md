# Deploying a valid module of 640 KB killed the kernel

- **Found by:** the independent test of assumptions (case assumptions/07; row 3.5).
- **How it showed:** "memory allocation failed", and an abort, on a machine of 2 GiB.
- **Cause:** Cranelift takes memory for each pair of a local and a block, among other things, and ran in the kernel's
  process.
- **Fix:** `vatkeep` compiles in a child process that is limited to 1 GiB and 120 s, and refuses the module if that
  fails. Limits on a module's shape were rejected: three costly shapes were known, and no list of them would be
  complete.
- **Test:** `a_module_that_takes_too_much_memory_to_compile_is_refused_and_the_kernel_serves_on` in
  crates/cli/tests/commands/upgrade.rs.
- **Cost:** A process for each module that is not in the cache. Its memory is on top of the kernel's budget.
