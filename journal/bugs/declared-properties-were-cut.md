# Declared properties were cut from messages

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** A picked getter was missing from a result, and an order lost its `notBefore`.
- **Cause:** `Pick` passed over names that were no fields. An intersection took two methods with equal results for one.
  `check<Row>` took a top-level `Row` for a local one.
- **Fix:** Getters are picked, and a name that is not found is refused. Two methods are overloads. A local type is
  refused at the build.
- **Cost:** None.
- **Test:** `no_declared_property_is_cut` and `a_local_type_is_not_taken_for_one_of_the_top_level` in
  crates/typescript/tests/typescript/results.rs. They failed without the fix.
