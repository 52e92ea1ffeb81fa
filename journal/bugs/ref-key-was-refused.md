# Data with the key `$ref` could be neither stored nor returned

- **Found by:** the review of the fixes to vats, and the test of clients (cases vats/43 and clients/18).
- **How it showed:** An object in which a 0.4.0 module had counted the word `$ref` could never be changed once its vat was
  rebuilt. A method that returned such a map failed.
- **Cause:** The fix for [data read as a reference](data-read-as-a-reference.md) refused to write it, having found no escape
  that survives serde's copy of an untagged value.
- **Fix:** The key's length is written the long way, which is the same text to any reader of CBOR, and a reference to none of
  ours. Serde's copy does keep whether text was borrowed, so the decoder lends only a true reference's key, and a reference
  is read only from a borrowed one.
- **Test:** `data_is_never_sent_as_a_reference` and `a_value_that_is_kept_comes_back_equal` in
  crates/testkit/tests/sdk/values.rs.
- **Cost:** A module of SDK 0.4 still takes such a map for a reference within an untagged enum, as it always did.
