# A member committed a leg that the hook never saw
- **Found by:** case money/05. Reading found the two other ways.
- **How it showed:** A member's own vat reserved a screened credit, skipped `vote`, and sent the commit. The balance rose.
- **Cause:** The ledger relied on its escrow to ask for the vote. A second reserve of a deal also counted as the vote, and a book could commit the hold.
- **Fix:** A ledger that has a hook commits no hold on which it has yet to vote in this history, by any message. A deal's second reserve gets `Screening` again.
- **Left:** The vote on a hold from before a restore may be lost, so its escrow is believed, as it is for its book.
- **Test:** `a_members_own_vat_changes_and_learns_only_what_its_mandate_allows` in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** One look-up for each commit, at a ledger that has a hook.
