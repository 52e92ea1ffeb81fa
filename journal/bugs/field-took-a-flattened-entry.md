# A new field took an entry of a flattened map
- **Found by:** the independent test of the SDK's fixes (case vats/560).
- **How it showed:** After an accepted upgrade, the entry `tip` had left its map and was the value of the new field `tip`.
- **Cause:** A flattened map was checked as one field, though it holds every name.
- **Fix:** No field comes or goes beside one.
- **Test:** `no_field_comes_or_goes_beside_a_flattened_map` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Such a change needs a new version, or `UNCHECKED`.
