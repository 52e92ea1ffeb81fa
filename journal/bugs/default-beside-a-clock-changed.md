# A default changed unseen if its struct's default used the SDK
- **Found by:** the independent test of the SDK's fixes (case vats/564).
- **How it showed:** After an accepted upgrade, a revoked overdraft read as 500.
- **Cause:** Such a default was known by its function's name, which is the same for every field and value.
- **Fix:** It vouches for no field.
- **Test:** `a_structs_default_that_uses_the_sdk_vouches_for_no_field` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** In such a struct, a field that a record may lack needs a default of its own. So does every field while calls are open.
