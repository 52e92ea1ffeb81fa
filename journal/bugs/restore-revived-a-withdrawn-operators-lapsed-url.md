# A restore revived a withdrawn operator's lapsed URL
- **Found by:** the independent test of the fixes.
- **How it showed:** His reader's lease ended before the withdrawal. After a restore he pinned it.
- **Cause:** The withdrawal found nothing to revoke, so `urls.revoked` had nothing.
- **Fix:** It notes each URL that they were shown and that has ended. A restored store ends those again. Their keys keep their outcomes, since no one agreed to revoke them.
- **Cost:** 23 bytes in that file for each, and a line in the record for each 32, at every withdrawal.
- **Test:** `a_url_that_lapsed_before_its_operator_was_withdrawn_gives_only_its_outcomes_after_a_restore` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
