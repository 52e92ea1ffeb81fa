# A walk `from` a key gave earlier keys

- **Found by:** the independent test of TypeScript vats (suspicions/21).
- **How it showed:** From day 25 of `[day, loan]`, it gave 30, 10, 20 and 40.
- **Cause:** The store sorts by a key's reference first, which is a stored format.
- **Fix:** A start that lacks the reference traps, and the page gives the order.
- **Cost:** None.
- **Test:** `a_walk_cannot_begin_from_parts_that_sort_after_a_reference` in
  crates/typescript/tests/typescript/objects.rs. It failed without the fix.
