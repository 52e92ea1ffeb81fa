# A bank took any cursor for one of its own

- **Found by:** the independent test of a user's tasks (user/24), by reading.
- **How it showed:** Another bank's cursor began again at the first notice. That of a bank which was deployed again
  skipped notices.
- **Cause:** A cursor named only a kernel's incarnation.
- **Fix:** It names the vat's own history, and ends in a digest of its address. Another's is refused as `bad_cursor`.
- **Cost:** None.
- **Test:** `a_bank_that_is_deployed_again_has_its_queue_and_skips_no_notice` in
  vats/payments/tests/payments/losses.rs, which was seen to fail without the fix.
