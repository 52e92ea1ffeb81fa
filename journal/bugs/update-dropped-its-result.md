# `StoredMap.update` dropped the value that its function returned

- **Found by:** the independent test of TypeScript vats (suspicions/20).
- **How it showed:** A deposit was confirmed and not stored.
- **Cause:** The result was ignored.
- **Fix:** A new value that could take the entry's place traps. Storing it instead would be wrong for `(list) =>
  list.splice(0, 1)`.
- **Cost:** `update` walks its value once more.
- **Test:** `an_update_that_returns_a_new_value_traps` in crates/typescript/tests/typescript/maps.rs. It failed without
  the fix.
