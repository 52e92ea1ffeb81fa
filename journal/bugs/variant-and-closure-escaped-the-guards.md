# A saved variant read as another, and a resumed call saw another value

- **Found by:** the tests of 0.5.0, which left both as known issues.
- **How it showed:** `Cents(5)` came back as `Euros(5)` from a step, a tagged type or a tuple. An atomic that a helper's closure had set was clear after a wait.
- **Cause:** The guards went by what serde and the macros could see.
- **Fix:** Values are compared by their types, and a step is checked by its method's memory. See [the decision](../same-values.md).
- **Test:** `an_untagged_variant_never_becomes_another` in crates/testkit/tests/sdk/values.rs, `nor_can_a_closure_that_no_macro_sees` in mistakes.rs beside it,
  and `a_closure_leaves_no_trace_in_its_method` in crates/vats/tests/modules.rs.
- **Cost:** 3% more fuel for a swap. A type that is no record needs `PartialEq`.
