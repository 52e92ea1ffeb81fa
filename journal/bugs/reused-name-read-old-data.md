# A name that was used again read its earlier data

- **Found by:** the review of the fixes to vats, by reading (row 2.5).
- **How it showed:** An upgrade was accepted that gave a dropped field's or map's name to a new one, which records that had not been written since
  would fill. So was one that made an alias a field of its own, or one of two fields an alias of the other.
- **Cause:** The check compared only the types at each name.
- **Fix:** Such an upgrade is refused, naming the place.
- **Left:** One upgrade that renames a field with no attribute and gives its name to a new one of the same type, or swaps two names. Its types are
  just those of code that adds a field or reorders two, which must be accepted.
- **Test:** `a_name_that_may_hold_old_data_is_not_given_to_something_new` and `known_issue_a_field_is_renamed_as_a_new_one_takes_its_name` in
  crates/testkit/tests/sdk/renames.rs.
- **Cost:** To bring back what was dropped, list it in `Vat::UNCHECKED` for that upgrade.
