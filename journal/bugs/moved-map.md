# Assigning, taking or swapping a `Map` was silently forgotten

- **Found by:** the independent test of vats (case vats/15; row 1.12).
- **How it showed:** The crank saw its entries in the other map and committed; the next saw them where they had been.
- **Cause:** A `Map` is only an ID, bound at each read, and nothing looked at it when the object was written.
- **Fix:** Writing an object traps unless each map is still its own, and `Ref::new` unless each is new.
- **Test:** `a_map_cannot_be_moved_or_replaced` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** None.
