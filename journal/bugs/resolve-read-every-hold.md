# `resolve` read every hold before its own
- **Found by:** case limits/06.
- **How it showed:** From about the 80,000th hold of an escrow that was gone, `resolve` trapped.
- **Cause:** It searched the holds from the first, in one crank.
- **Fix:** The first `resolve` indexes the orphans by number, in slices. A search in slices would not have trapped, but resolving them all would have taken time in their square.
- **Test:** `no_mix_of_tries_listings_prunes_and_restores_traps_a_ledger` in vats/settlement/tests/settlement/ledger_sizes.rs.
- **Cost:** A row for each orphaned try, until it is resolved.
