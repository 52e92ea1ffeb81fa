# `apply` made a reference's call twice once the vat's URL was revoked
- **Found by:** the independent test of the command line (case vats/780).
- **How it showed:** An unfinished call was made again. If its arguments had changed, the old call could end last and undo the new one.
- **Cause:** The call's key was recorded without its URL, and was then repeated or awaited at the vat's next one.
- **Fix:** The URL is recorded too. A revoked URL gives no outcome, so `apply` waits for `--make NAME`.
- **Test:** `a_call_that_was_given_up_must_end_before_another_is_made_for_its_reference` in crates/cli/tests/commands/reapply.rs.
- **Cost:** The operator must decide. The row of an unfinished call, which no release has stored, is 16 bytes longer.
