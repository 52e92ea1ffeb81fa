# A field that is never read trapped if it had its own rule for being left out

- **Found by:** the independent test of the fixes to vats (case vats/444; row 2.6).
- **How it showed:** Every write of a record trapped if a field had both `skip_deserializing` and `skip_serializing_if`, or the first under `cfg_attr`.
- **Cause:** The macro leaves such a field out of the comparison by giving it a `skip_serializing_if`, of which serde takes only one.
- **Fix:** It gives one function that asks both, under the field's own conditions. A generic record also keeps its `where` clause, without which it did not compile.
- **Test:** `a_field_that_is_never_read_is_sent_and_need_not_come_back` in crates/testkit/tests/sdk/values.rs.
- **Cost:** None.
