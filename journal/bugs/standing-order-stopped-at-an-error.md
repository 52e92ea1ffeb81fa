# The manual's standing order stopped for good at an error to repeat
- **Found by:** the independent reading of the promises.
- **How it showed:** After a change of machine with a payment open, the order failed and paid no more.
- **Cause:** The samples passed on every error of `settle`.
- **Fix:** Both repeat the same ID after backpressure, or an error whose `repeat` is true.
- **Cost:** None.
- **Test:** The Rust sample's own test in docs/manual/c-vats.md, seen to fail without the fix. The TypeScript sample's repeat was run once against a mock, and has no test.
