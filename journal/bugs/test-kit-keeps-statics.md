# The test kit keeps statics, and has a wider `usize`

- **Found by:** the independent test of vats (case vats/79).
- **How it showed:** A counter in a `static` gave 1 and 2 in the kit, and 1 and 1 on a kernel. A sum in a `usize` was cut short only on a kernel.
- **Cause:** The kit calls a vat's `run` natively, as part of the test's program.
- **Fix:** None is possible for native code. Its statics lie among those of the test, the kernel and tests on other threads, so they cannot be reset
  alone. A fork for each crank would reset them, but may inherit a lock that another thread holds. The width of `usize` is the compiler's target's.
  Only a built module, through `World::with_vm`, runs as on a kernel.
- **Test:** crates/testkit/tests/sdk/native.rs, which is expected to fail.
- **Cost:** None.
