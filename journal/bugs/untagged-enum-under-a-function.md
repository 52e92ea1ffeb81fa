# An untagged enum under `deserialize_with` was not searched for
- **Found by:** reading [the search](untagged-enum-was-no-record.md), and the independent test of the SDK's fixes (case vats/622).
- **How it showed:** A vat was accepted though such a field held an untagged enum that was no record, whose `Cents(5)` reads as `Euros(5)`.
- **Cause:** All that a function makes was spared the search, along with the check of 128-bit numbers, since the function may read another form. But it may as well call the type's own reader.
- **Fix:** It is spared only that check.
- **Test:** `an_untagged_enum_that_is_no_record_cannot_be_stored` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Such a type needs `Vat::UNCHECKED` even if its functions tell the variants apart, or if it panics at made-up data, as it would with no function.
- **Since 0.6.0:** [A design](../same-values.md) has replaced this guard and its tests, and closes what it left.
