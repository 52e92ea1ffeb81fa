# An admin who was made a viewer kept the roots that she had been shown
- **Found by:** the independent test of the operator's tools.
- **How it showed:** She opened an account with 1,000,000.
- **Cause:** Only `withdraw` looked for shown URLs.
- **Fix:** `operator add` does too, from when the record shows a lower role until those URLs are revoked or kept.
- **Cost:** It exits with 3 until you agree.
- **Test:** `a_lower_role_takes_back_the_urls_that_the_operator_was_shown` in crates/cli/tests/commands/remote.rs, seen to fail without the fix.
- **Its own fault:** The test of this fix found that, after any restore, a promotion asked to revoke every root. Only a lower role does now. The same test failed on that first.
