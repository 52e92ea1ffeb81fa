# A type under `deserialize_with` changed unseen
- **Found by:** the independent test of the SDK's fixes (case vats/569).
- **How it showed:** A nested field was renamed with no attribute. The upgrade was accepted, and a price of 500 read as nothing.
- **Cause:** The schema kept only the function's name, and the function was generic.
- **Fix:** It keeps the field's own type as well.
- **Test:** `the_type_that_a_function_reads_is_checked` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Changing such a type needs `UNCHECKED`, even if the function reads both. SDK 0.4 saved no such type, so the first upgrade from it rests on the author's word.
