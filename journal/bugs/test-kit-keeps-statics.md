# The test kit keeps a vat's statics, and has a wider `usize`

- **Found by:** the independent test of vats (case vats/79).
- **How it showed:** A vat that counted in a `static` passed in the kit, and answered otherwise on a kernel.
- **Cause:** A native vat is a function of the test's own program.
- **Fix:** None for native vats. The compiler has fixed the width of `usize` before the kit runs, and the vat's statics lie among
  those of the test and its other threads, with nothing to say whose they are. A built module in `World::with_vm` has neither difference.
- **Test:** The case, which is expected to fail.
- **Cost:** None.
