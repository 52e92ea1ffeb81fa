# `StoredMap.update` undid writes to its own entry

- **Found by:** the independent test of reported failures (reports/03).
- **How it showed:** A payment to oneself destroyed its amount.
- **Cause:** It stored its own copy, whatever its function had done to the entry.
- **Fix:** An inner `update` gets the same object, a read sees the changes so far, and a `set` or `delete` stands and
  freezes the outer copy.
- **Cost:** None.
- **Test:** `an_update_undoes_no_other_use_of_its_entry` in crates/typescript/tests/typescript/maps.rs. It failed
  without the fix.
