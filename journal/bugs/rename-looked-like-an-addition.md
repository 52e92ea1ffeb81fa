# A field was renamed, a new one took its name, and the upgrade was accepted

- **Found by:** the review of the fixes to vats, by reading (row 2.5).
- **How it showed:** `limit` became `ceiling` and read as empty, while the new `limit` had its data. So with a variant, an object type, or two names that were swapped.
- **Cause:** That code is code that adds `ceiling`, or reorders two fields, and the check took it for the harmless one.
- **Fix:** The rule for [maps](map-name-reused.md) holds for every stored name: what is new, or has moved past another, and could read all of that other's data must state
  its name. Compact structs and untagged enums go by order, which is checked already.
- **Test:** `a_field_that_may_be_another_renamed_must_state_its_name` and `an_object_type_does_not_take_over_the_objects_of_another` in crates/testkit/tests/sdk/renames.rs.
- **Cost:** Most additions of a number or of a plain variant need one attribute, in the upgrade that makes them.
