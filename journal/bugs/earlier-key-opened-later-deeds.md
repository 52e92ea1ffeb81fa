# An earlier key and its backup gave the URLs that were pinned after a rotation
- **Found by:** a reading of the promises (U16).
- **How it showed:** With those and today's `urls.revoked`, a restore gave them.
- **Cause:** Deeds were sealed only under the store's secret, which no rotation changes.
- **Fix:** Once a kernel's key has changed, the node seals each deed again, under a random key that it lists as it would seal a backup. Each copy has its own key by then, so one derived from the leader's would not do.
- **Test:** `an_earlier_key_and_its_backup_give_no_url_that_was_pinned_under_a_later_one` in crates/cli/tests/commands/revived_urls.rs.
- **Cost:** Such a kernel lists about 3 KB for each copy at a boot's first pin, and a copy of 3ff6ef27 cannot read its deeds. What 3ff6ef27 has listed keeps its one seal. So do the deeds of a kernel on its first key, which a backup from before 0.6 opens, since that was not encrypted.
