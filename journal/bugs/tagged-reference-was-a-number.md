# A reference in a tagged variant reached a client as a number

- **Found by:** the independent test of the fixes to vats (case vats/189; row 2.6).
- **How it showed:** `{"type": "Bare", "$$ref": 0}`, with no URL and no error.
- **Cause:** Serde puts a reference's one entry among the others of a tagged or flattened type, where the gateway took it for data.
- **Fix:** The SDK writes such a place in four bytes, and the gateway shows that as `"$ref": "URL"`. It cannot take the short form for
  one, since modules of SDK 0.4 write data so. A client cannot send that form back.
- **Test:** `a_reference_among_other_entries_is_marked_and_read` in crates/sdk/tests/cbor.rs, and
  `a_reference_among_other_entries_is_told_from_data` in crates/api/tests/transcode.rs.
- **Cost:** Four bytes. The vat must be rebuilt.
