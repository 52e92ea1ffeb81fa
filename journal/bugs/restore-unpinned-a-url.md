# A restore gave a pinned URL its lease back
- **Found by:** the independent test of the operator's tools.
- **How it showed:** The webhook worker got through the restore, and died when the old lease ended.
- **Cause:** A pin was only a row of the store.
- **Fix:** Pins go into `urls.revoked`, and a restored store pins those URLs again.
- **What is left:** A pin that 0.6 made is not listed, so back up after the upgrade.
- **Cost:** Up to 36 bytes for each first pin, for good, and a sync beside the kernel's work.
- **Test:** `a_url_that_was_pinned_after_the_backup_is_pinned_after_its_restore` in crates/cli/tests/commands/revocations.rs, seen to fail without the fix.
