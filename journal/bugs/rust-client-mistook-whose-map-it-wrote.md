# The Rust client mistook whose map it was writing

- **Found by:** a reading of the fix of clients/43, which caused it.
- **How it showed:** A hand-written map from `String` to `Value` lost a `$` from the key `$$bytes`. A flattened `Bytes` reached the vat as a map, and a flattened `Ref` was refused.
- **Cause:** `serde_json`'s maps were told by the types of their entries, which others may share. Serde writes a flattened struct as a map's entries, so the special form's own key was escaped.
- **Fix:** `serde_json`'s maps are told by the place in its code that begins them, which is learned by writing an empty one. `Ref` and `Bytes` are told by a private type.
- **Test:** `a_hand_written_map_of_values_keeps_its_keys` and `a_flattened_reference_or_byte_string_is_sent_as_one` in crates/api/tests/values.rs.
- **Cost:** A result cannot be read into a flattened `Ref` or `Bytes`, since a flattened map would take the same entry for text. It is `BadResult`, with the result.
