# An abstract field was stored though a getter supplied it

- **Found by:** the independent test of TypeScript vats (suspicions/35).
- **How it showed:** No such object could be made.
- **Cause:** The builder ignored accessors.
- **Fix:** One takes the place of an inherited field.
- **Cost:** An upgrade of such a class must list the field in `dropped`.
- **Test:** `a_getter_may_supply_an_abstract_field` in crates/typescript/tests/typescript/objects.rs. It failed without
  the fix.
