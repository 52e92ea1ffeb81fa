# A value that could be read back was not compared

- **Found by:** the review of the fixes to vats (case vats/40; row 2.6), and by reading.
- **How it showed:** A revoked overdraft, skipped as `None`, read as its default of 500. Likewise a field that
  `deserialize_with` alters, and `Cents(5)` in an untagged enum whose first variant is `Euros`.
- **Cause:** The read-back trusted any value that was read field by field. Where it did compare, it compared only bytes,
  and an untagged enum writes nothing of its variant.
- **Fix:** Every copy is written again and compared. `#[record]` has an untagged enum report its variant on the side. For a
  generic one, it works out the bounds that serde will choose (case vats/92).
- **Left:** [An untagged enum that is no `#[record]`](untagged-enum-was-no-record.md).
- **Test:** `a_value_that_is_kept_comes_back_equal` (seeded) and `a_generic_untagged_record_keeps_its_variant_whatever_its_bounds` in
  crates/testkit/tests/sdk/values.rs.
- **Cost:** One more encoding for each write of a plain value; one decoding and one encoding fewer for a value with an ID or
  other type that takes text of any kind.
