# A vat was taken back to a module that made no check

- **Found by:** the independent tests (case money/18; row 2.1).
- **How it showed:** An escrow went back to its 0.3 module, forgot every ID, and paid a repeat twice.
- **Cause:** The check is the incoming module's, and one of SDK 0.3 does not know the saved schema. A call that was kept
  for a retry did not count as open, either.
- **Fix:** Once a vat has saved a schema, the kernel refuses an upgrade whose crank does not replace it. A kept call
  counts as open.
- **Test:** `code_that_makes_no_check_cannot_follow_code_that_saved_a_schema` and
  `a_call_that_is_kept_for_a_retry_holds_back_an_upgrade_too` in crates/testkit/tests/sdk/schemas.rs.
- **Cost:** No way back from SDK 0.4 to 0.3.
