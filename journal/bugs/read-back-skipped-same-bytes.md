# A change that was written as the stored bytes was confirmed and lost

- **Found by:** the independent test of [the fix to the read-back](read-back-did-not-compare.md) (case vats/180; row 2.6).
- **How it showed:** `Euros(5)` became `Cents(5)` in an object's untagged field, and read as 5 euros.
- **Cause:** Bytes equal to the stored record's were taken for an unchanged value, and not read back.
- **Fix:** They are read back too.
- **Test:** `a_change_that_is_written_just_as_the_stored_value_is_refused` in crates/testkit/tests/sdk/values.rs.
- **Cost:** A `&mut self` method that changes nothing pays for a read-back.
