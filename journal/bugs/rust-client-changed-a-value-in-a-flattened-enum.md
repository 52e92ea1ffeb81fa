# The Rust client changed a `Value` within a flattened enum

- **Found by:** the review of the clients' fixes, by reading (row 2.6).
- **How it showed:** `{"$bytes": "AQ=="}` was sent as `{"$$bytes": "AQ=="}`, so the vat got a map for bytes. A `$ref` was changed likewise.
- **Cause:** Serde copies the fields of a flattened struct or tuple variant into a buffer, where a `Value` looks like any other map.
- **Fix:** A key that looks special in that buffer is `BadRequest`, as it is an error when read. `Ref`, `Bytes` and `Json` pass through it unchanged.
- **Test:** `a_key_whose_map_serde_hides_is_not_sent_on_a_guess` in crates/api/tests/values.rs.
- **Cost:** An ordinary map with such a key is refused there too. Send it as `Json::of(&map)`.
