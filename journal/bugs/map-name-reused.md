# A map was renamed, another took its name, and the upgrade was accepted

- **Found by:** the independent test of leads (case leads/06, path `reused`; row 2.5).
- **How it showed:** `balances` became `last_year` and read as empty, while the new `balances` had its entries.
- **Cause:** That code is, byte for byte, code that adds `last_year`, and the store is the same too. So neither past names nor
  the data can tell the two apart, and the check took it for the harmless one.
- **Fix:** It asks. A new map that could read all of another map of its object must state its stored name. The order of
  declaration was rejected as evidence, since it would miss half of the renames. [Fields and variants](rename-looked-like-an-addition.md) are asked too.
- **Test:** `a_new_map_that_may_be_an_old_one_renamed_must_state_its_name` in crates/testkit/tests/sdk/renames.rs.
- **Cost:** One attribute on such a map, in the upgrade that adds it.
