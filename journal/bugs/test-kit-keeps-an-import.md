# After a restore, the test kit passed a broken import for a live object
- **Found by:** the independent test of the clients (case clients/643).
- **How it showed:** A root was passed to another kernel, its home was restored, and it was passed again. Calls failed as `PeerRestarted`.
- **Cause:** The kit imports a reference at each kernel once, and the manual did not say so.
- **Fix:** The manual says so, and how to get a fresh one. The kit is unchanged: a client's URL breaks just so on a kernel, and a silent new import would hide that from a test of recovery.
- **Test:** `an_import_stays_broken_after_a_restore_and_a_repeated_deploy_gives_a_fresh_one` in crates/testkit/tests/sdk/notices.rs.
- **Cost:** None.
