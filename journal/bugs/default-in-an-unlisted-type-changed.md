# A default changed unseen in a type that an earlier schema could not list
- **Found by:** the independent test of the SDK's fixes (case vats/624).
- **How it showed:** Under SDK 0.4 a record behind `deserialize_with` gained a field with a default. Two upgrades later that default changed, and a fee of 10 read as 90.
- **Cause:** A field whose struct was new to the schema was taken to be in every record. But 0.4 listed nothing under a function, and no schema lists the parts of a type that is no record.
- **Fix:** Where an upgrade first lists such parts, each optional one counts as one that a record may lack.
- **Test:** `a_record_may_lack_any_field_that_an_earlier_schema_could_not_list` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Changing such a default needs `Vat::UNCHECKED`, also if every record has the field.
