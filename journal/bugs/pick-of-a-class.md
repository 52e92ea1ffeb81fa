# `Pick` of a stored class refused plain data

- **Found by:** the independent test of TypeScript vats (suspicions/36).
- **How it showed:** `{name}` was `BadArguments`.
- **Cause:** It was taken for the class.
- **Fix:** `Pick` and `Omit` give plain data, if only fields are left. `Partial` of a class is still the class.
- **Cost:** A field of such a type that holds an object must be declared as its class.
- **Test:** `the_fields_that_are_picked_from_a_class_are_plain_data` in crates/typescript/tests/typescript/objects.rs.
  It failed without the fix.
