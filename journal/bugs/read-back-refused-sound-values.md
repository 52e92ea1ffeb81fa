# The read-back trapped on values that 0.4.0 had stored well

- **Found by:** the independent test of [the fix to the read-back](read-back-did-not-compare.md) (cases vats/182 and vats/183).
- **How it showed:** A rebuilt vat could not write a hash set with a fixed hasher, or a record with a `skip_deserializing` field.
- **Cause:** The copy had another order, or lacked a field that its author had said not to read.
- **Fix:** Order never counts, and `#[record]` leaves such a field out of the comparison.
- **Test:** `a_hash_table_is_the_same_in_any_order` and `a_field_that_is_never_read_is_sent_and_need_not_come_back` in
  crates/testkit/tests/sdk/values.rs.
- **Cost:** A `deserialize_with` that only reorders a list is not caught.
