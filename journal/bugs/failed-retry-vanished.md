# `vat retry` succeeded though the call failed

- **Found by:** the independent test of the Rust SDK (sdk/11).
- **How it showed:** The call and its error were gone, and its money stayed held.
- **Cause:** A kept call has no caller, and only another trap counted as a failure.
- **Fix:** A retry that is rolled back keeps the call, and the command fails with its error. A failure after a later
  wait is logged.
- **Cost:** A call that fails at every retry must be cancelled.
- **Test:** `a_retried_call_that_fails_says_so` in crates/testkit/tests/sdk/kept.rs. It failed without the fix.
