# A catch-all variant took the values of a later untagged one
- **Found by:** the independent test of the SDK's fixes (case vats/568).
- **How it showed:** An upgrade marked a variant `#[serde(other)]`, and stored names then read as that variant.
- **Cause:** The schema did not say which variant takes every other name.
- **Fix:** It does, and that may not change.
- **Test:** `a_variant_does_not_come_to_take_every_other_name` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Marking an existing variant so needs `UNCHECKED`, also where it is harmless.
