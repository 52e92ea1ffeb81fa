# The Rust client changed floats and keys

- **Found by:** the independent test of clients, assumptions and leads (cases clients/09, assumptions/09, leads/43; row 2.6).
- **How it showed:** A tenth of all floats came back changed, NaN was sent as `null`, and the key `$bytes` turned a map into bytes.
- **Cause:** Values went through plain `serde_json`, without exact parsing or the special forms.
- **Fix:** Floats are parsed exactly. An adapter on each side writes and reads `$float`, and adds and removes the `$` of a collection's key.
- **Test:** crates/api/tests/values.rs.
- **Cost:** A `BTreeMap` or `HashMap` can no longer spell a special form. Use `Ref`, `Bytes` or `serde_json::Value`.
