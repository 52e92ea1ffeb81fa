# Two flattened references were sent under one key

- **Found by:** the review of the fixes to vats, by reading (row 2.6).
- **How it showed:** A result had `$ref` twice in one map, of which a JSON object keeps one.
- **Cause:** Serde spreads each flattened reference among the entries of its struct.
- **Fix:** Writing the second in a message traps.
- **Test:** `two_references_are_not_sent_under_one_key` in crates/testkit/tests/sdk/values.rs.
- **Cost:** Two vats can no longer exchange such a struct. Give one of its references a field.
