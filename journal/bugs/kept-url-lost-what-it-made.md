# A withdrawal, or a later restore, ended what a kept URL had made
- **Found by:** the independent test of the fixes to the operator's tools.
- **How it showed:** `withdraw --keep DESK` revoked the desk's teller. A teller that the desk made afterwards was gone after a restore.
- **Cause:** A URL's source was the nearest shown one, so nothing said that the desk stood between.
- **Fix:** The source is the URL that gave it. A lapsed one keeps its rows while it is another's source.
- **Cost:** A count for each such URL that gives others, and up to 32 reads when a lease ends. Of a chain of over 16 lapsed URLs, the rest keep their rows for good.
- **Test:** `what_a_kept_url_has_made_or_makes_later_outlasts_the_withdrawal_and_a_restore` and `a_withdrawal_follows_what_was_made_through_urls_that_have_lapsed` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
