# A flattened record's new version was accepted and never migrated

- **Found by:** the independent test of the fixes to vats (case vats/441; row 2.5).
- **How it showed:** 70000 cents read as 700.
- **Cause:** The schema listed a flattened record's fields and passed over its version. It also took a flattened map or enum for a field of that name.
- **Fix:** Both are part of the schema, so a change is refused.
- **Test:** `what_is_flattened_is_neither_migrated_nor_a_field` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** None.
