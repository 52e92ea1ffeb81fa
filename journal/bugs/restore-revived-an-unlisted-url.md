# A restore revived a URL that had a lease, or that 0.6 had revoked
- **Found by:** the independent test of operators' tools.
- **How it showed:** A desk that was revoked before the upgrade paid again. A withdrawn operator's reader came back, and they pinned it.
- **Cause:** `urls.revoked` had only pinned URLs, and of those that 0.6 revoked, only the ones in the record of actions.
- **Fix:** Every revocation is listed. A boot that follows one that listed none writes down which URLs still work, and the history that it goes on from. A restored store from that history revokes all others. So it needs no clock, and covers a leader of 0.6 among mixed copies.
- **What is left:** A store that is lost before this release has led leaves no trace of what 0.6 revoked.
- **Cost:** Up to 37 bytes for each revocation, for good, and a look-up for each at a restore. At the upgrade, 23 bytes for each live URL. A line and a sync at each boot, beside the kernel's work.
- **Test:** `a_url_stays_revoked_after_a_restore_though_it_had_a_lease_or_its_revocation_was_not_listed` in crates/cli/tests/commands/copies.rs. It was seen to fail without the fix, and replaces a test of the reading of the record.
