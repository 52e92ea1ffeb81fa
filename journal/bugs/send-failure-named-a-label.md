# A one-way failure after a wait named `Type.method`

- **Found by:** the independent tests (case leads/49; row 4.4).
- **How it showed:** A `send_failed` that matched on the method's name missed it.
- **Cause:** The kernel passed the suspended call's label, which also changes at a tail call.
- **Fix:** It takes the method from the label, and after a tail call labels a one-way call `Type.method from first`.
- **Test:** `a_failure_after_a_wait_names_the_method_that_was_sent` in crates/testkit/tests/sdk/notices.rs.
- **Cost:** None.
