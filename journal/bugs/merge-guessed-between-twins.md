# Old code removed the wrong one of two items that looked alike to it

- **Found by:** the independent tests of vats (case vats/09; row 2.5).
- **How it showed:** `due.remove(0)` left the paid invoice, and removed the other.
- **Cause:** The merge took the first item whose known fields matched.
- **Fix:** It traps, and the call is kept, if an item could be either of two that differ in new fields, or either an old
  item or a new one.
- **Test:** `the_merge_does_not_guess_between_items_that_look_alike` in crates/testkit/tests/sdk/new_fields.rs.
- **Cost:** A few more open calls must be cancelled after such an upgrade.
