# A new field got a constant's first spelling

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** A table of limits was empty, so a payment over its limit was allowed.
- **Cause:** The default was the declaration's text, though the top level went on to fill the table.
- **Fix:** The default is the value that the top level left.
- **Cost:** None.
- **Test:** `a_new_field_has_a_constant_as_the_top_level_left_it` in crates/typescript/tests/typescript/upgrades.rs. It
  failed without the fix.
