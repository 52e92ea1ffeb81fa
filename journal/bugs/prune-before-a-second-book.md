# A prune cut an open ledger off from its escrow
- **Found by:** the independent test of recovery (recovery/17).
- **How it showed:** The ledger had opened without an absent one. When that returned, it was told to restore a newer backup.
- **Cause:** The escrow spared tries only while it was sending a book, and the ledger had yet to ask for its second.
- **Fix:** It spares them until the ledger has had a whole one.
- **Cost:** They are kept for longer.
- **Test:** `a_prune_spares_what_a_ledger_needs_for_its_second_book` in vats/settlement/tests/settlement/loose_ends.rs, which failed before the fix.
