# A few hundred changes of a mandate trapped a ledger's recovery
- **Found by:** the independent test of recovery (recovery/10).
- **How it showed:** The ledger stayed closed.
- **Cause:** Each act wrote all the mandate's former terms again, and counted as one row, as did a note of 1 MiB.
- **Fix:** Former terms are merged into one, which allows the same. A slice counts an act's bytes and ranges.
- **Cost:** None.
- **Test:** `many_changes_of_a_wide_mandate_and_long_notes_are_replayed` in vats/settlement/tests/settlement/loose_ends.rs, which failed before the fix.
