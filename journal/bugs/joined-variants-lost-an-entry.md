# Variants that an alias joined lost an entry of a map
- **Found by:** the independent test of the SDK's fixes (case vats/561).
- **How it showed:** After an accepted upgrade, a total of 507 read as 7.
- **Cause:** An alias could join two variants anywhere, also in a key or a set.
- **Fix:** There it is refused.
- **Test:** `variants_that_tell_entries_apart_are_not_joined` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Such a change needs a new version.
