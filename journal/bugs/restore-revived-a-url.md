# A restore brought back a URL that had been revoked
- **Found by:** the independent test of users' steps (user/01).
- **How it showed:** After a lost disk, a revoked desk paid, and a revoked root made money.
- **Cause:** The revocation was only a row of the store.
- **Fix:** The ID of each pinned URL that is revoked goes into `urls.revoked`, at the leader and at each follower in reach. A restored store revokes those again as it boots.
- **What is left:** The file is lost with the whole directory, and the answer does not wait for its sync. `restore` says to check.
- **Cost:** A line and a sync for each such revocation.
- **Test:** `a_pinned_url_stays_revoked_when_an_earlier_backup_is_restored_at_any_copy` in crates/cli/tests/commands/copies.rs. It was seen to fail without the fix.
