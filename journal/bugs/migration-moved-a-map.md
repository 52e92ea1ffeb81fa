# A migration moved a map, and its entries stayed behind

- **Found by:** the review of the fixes to vats (case vats/41; row 2.5).
- **How it showed:** `From` gave the old `debts` to `in_euros`, and 70 euros read as 70 cents.
- **Cause:** Maps were bound only after `From`, so all looked new to the check for moves.
- **Fix:** The old version's maps are bound first, and each must come out under its own stored name. Otherwise reading the
  record traps, which for the root refuses the upgrade.
- **Test:** `a_migration_cannot_move_or_replace_a_map` in crates/testkit/tests/sdk/renames.rs.
- **Cost:** A `From` that replaced a map of its old type with `Map::new()` must pass it on.
