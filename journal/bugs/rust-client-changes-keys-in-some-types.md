# The Rust client added or dropped a `$` in the keys of some types

- **Found by:** the review of the clients' fixes (case clients/43; row 2.6). The fix of its floats and keys caused it.
- **How it showed:** `$$bytes` came back as `$$$bytes` from an untagged enum, and as `$bytes` from a flattened field or a `serde_json::Map`.
- **Cause:** Keys were escaped in `collect_map` and unescaped in `deserialize_map`, which serde does not pair.
- **Fix:** Every map's keys are converted, but for `serde_json`'s `Value` and `Map`, which are told by their types when read, and by the code that begins them when written. Serde reads untagged and internally tagged enums, and the values of flattened fields, into a buffer before it chooses a type. A collection there must lose the `$` and a `Value` must keep it, so either guess changes one of them. No guess can be checked: a `Map` and a `BTreeMap<String, Value>` there make the same calls, and only on the buffer. 0.4.0 echoed such a key only because it converted none, and gave the vat bytes or a reference for it. Such a key is an error that holds the result.
- **Test:** `no_type_changes_a_key` in crates/api/tests/values.rs.
- **Cost:** A result with a key such as `$bytes` in such a buffer must be read as another type.
