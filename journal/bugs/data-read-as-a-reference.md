# Plain data came back as one of a record's private references

- **Found by:** the independent test of vats (case vats/01; row 1.12).
- **How it showed:** A caller stored the map `{"$ref": 0}` as a note, read it back as the vault's URL, and withdrew.
- **Cause:** The encoder wrote data with the very bytes of a reference.
- **Fix:** Data is written so that it is no reference; see [ref-key-was-refused](ref-key-was-refused.md). What a 0.4 module has
  already stored so cannot be told from a reference.
- **Test:** `a_value_that_is_kept_comes_back_equal` and `data_is_never_sent_as_a_reference` in
  crates/testkit/tests/sdk/values.rs.
- **Cost:** None.
