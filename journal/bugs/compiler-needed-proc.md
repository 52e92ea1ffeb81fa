# With no /proc, a kernel started and then ran no vat

- **Found by:** the review of the fixes to the sandbox (beside case vats/42).
- **How it showed:** After an upgrade of the program in such a root, calls stayed pending.
- **Cause:** The compiler's process is started as /proc/self/exe.
- **Fix:** The kernel refuses to start, before it opens its store, and says why. The program's own path may hold another version
  by then, starting it from a descriptor needs a `fork` of the whole kernel, and compiling in the kernel lets a module abort it.
- **Test:** `a_kernel_that_could_never_compile_does_not_start` in crates/cli/tests/node/odd_machines.rs.
- **Cost:** A kernel needs /proc, which 0.4.0 did not.
