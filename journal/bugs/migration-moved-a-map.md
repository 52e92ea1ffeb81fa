# A migration moved a map, and its entries stayed behind

- **Found by:** the review of the fixes to vats (case vats/41; row 2.5).
- **How it showed:** `From` gave the old `debts` to `in_euros`, and 70 euros read as 70 cents.
- **Cause:** Maps were bound only after `From`, so all looked new to the check for moves.
- **Fix:** The old version's maps are bound first, and none may come out under another stored name. Otherwise reading the
  record traps, which for the root refuses the upgrade. Trapping also on `Map::new()` in a map's place was tried, and froze
  objects of 0.4.0 (case vats/181): a map whose values change type cannot be passed on.
- **Test:** `a_migration_cannot_move_a_map` in crates/testkit/tests/sdk/renames.rs.
- **Cost:** None.
