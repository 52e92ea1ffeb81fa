# An unchanged key was refused in the upgrade from SDK 0.4
- **Found by:** the independent test of the SDK's checks, by reading.
- **How it showed:** A map's key that is a record with a `deserialize_with` field counted as changed. And a `skip_deserializing` field beside a flattened
  map was missing from the list of what the author must check.
- **Cause:** A key's shape is one text, which had gained the type that the function makes. SDK 0.4 saved neither that type nor such a field.
- **Fix:** What SDK 0.4 left out of a key is saved with its meaning, which later upgrades compare. The list names that field. Whether it is new only its author can tell.
- **Test:** `a_key_that_a_function_reads_outlasts_the_upgrade_from_sdk_4` and `an_unread_field_beside_a_flattened_map_is_refused_or_needs_its_authors_word` in
  crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** None.
