# `Some(promise)` made its caller wait, and arrived as `None`

- **Found by:** the independent tests of vats (case vats/77).
- **How it showed:** A look-up that returned a job's promise answered only when the job ended, and then that there was
  none.
- **Cause:** An `Option` or a newtype has no form of its own, and the kernel follows a result that is just a promise.
- **Fix:** A wrapped promise has its place written in CBOR's two-byte form, which every reader takes and the kernel does
  not follow.
- **Test:** `a_promise_within_a_result_is_not_followed` in crates/testkit/tests/sdk/values.rs.
- **Cost:** None.
