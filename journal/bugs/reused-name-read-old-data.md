# A name that was used again read its earlier data

- **Found by:** the review of the fixes to vats, by reading (row 2.5).
- **How it showed:** An upgrade was accepted that gave a dropped field's or map's name to a new one, which records that had not been written since
  would fill. So was one that made an alias a field of its own, or one of two fields an alias of the other.
- **Cause:** The check compared only the types at each name.
- **Fix:** Such an upgrade is refused, naming the place.
- **Test:** `a_name_that_may_hold_old_data_is_not_given_to_something_new` in crates/testkit/tests/sdk/renames.rs.
- **Cost:** To bring back what was dropped, list it in `Vat::UNCHECKED` for that upgrade.
