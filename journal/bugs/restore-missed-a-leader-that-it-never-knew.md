# A restore revived a URL that the other copies had revoked while the restored one was away
- **Found by:** an independent test of suspended URLs.
- **How it showed:** The leader made a backup and was killed. Another copy took over and revoked a URL. Those two machines were lost, the first was restored, and two new copies were made from it. No URL was suspended, and the revoked one reached its vat.
- **Cause:** A restored store needed the list of each boot that some list named. Only the lost lists named the later boot, and the new copies' lists looked whole.
- **Fix:** Each process of a copy names its list in that list, and the others fetch the line. A restore needs each such file, as it does a boot's.
- **What was left,** with its cost, until [a later rule](../which-lists-a-restore-needs.md): A copy learns of a new copy's list within 5 s, so one that goes away sooner can still miss it.
- **Cost:** The first restore after a machine has been replaced suspends the URLs, even if that was before the backup. Telling the two apart needs an order between a list's loss and the boots, which no file has.
- **Test:** `a_restore_suspends_urls_if_the_copies_that_went_on_without_it_have_lost_their_lists` in crates/cli/tests/commands/revocations.rs. Its story was seen to fail on real processes without the fix.
