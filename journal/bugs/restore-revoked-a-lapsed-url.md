# Restoring a backup of 0.6 revoked URLs that had only lapsed
- **Found by:** the independent test of the fixes.
- **How it showed:** The repeat of a confirmed call gave `UrlRevoked`, though the backup had its outcome.
- **Cause:** The list of URLs that 0.6 had not revoked left out those that had lapsed but still had keys.
- **Fix:** It has those too. A restore also revokes again a URL that had already lapsed in the backup.
- **Cost:** At the upgrade, 23 bytes for each such URL.
- **Test:** `a_url_that_lapsed_before_revocations_were_listed_keeps_its_outcomes_after_a_restore` in crates/cli/tests/commands/remote.rs. It was seen to fail without the fix.
