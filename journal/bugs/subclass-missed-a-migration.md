# A subclass that declared a field again missed its migration

- **Found by:** the independent test of TypeScript vats (typescript/08).
- **How it showed:** 1,050 euros became 1,050 cents.
- **Cause:** Migrations were sought only in the class with the latest declaration.
- **Fix:** A field of the same type inherits them. An upgrade is refused if a subclass gains fewer steps than its
  parent, or would inherit one that its parent had before, since 0.6 may have left its records in either unit.
- **Cost:** A vat that the bug has touched must list the subclass's own steps.
- **Test:** `a_field_that_a_subclass_declares_again_misses_no_migration` in
  crates/typescript/tests/typescript/upgrades.rs. It failed without the fix.
