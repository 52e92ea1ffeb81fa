# The Rust client could not read a map whose keys are not text
- **Found by:** the independent test of the clients, by reading.
- **How it showed:** A result such as `BTreeMap<(u8, String), u64>` was `BadResult`, though the call had run.
- **Cause:** The typed reader knew every special form but `$map`.
- **Fix:** A type that asks for a map is given that form's pairs. To send such a map still takes a `Json`.
- **Test:** `a_map_whose_keys_are_not_text_is_read` in crates/api/tests/values.rs.
- **Cost:** The text of a map, or of a struct with a flattened field, is scanned once more. An error's column within it counts from its start.
