# The check for renames used up an upgrade's fuel
- **Found by:** running case vats/16 again (row 3.4).
- **How it showed:** A vat with large enums could again be deployed and not upgraded.
- **Cause:** The new check looked a variant up in the old schema once for each variant before it. No test had a large schema.
- **Fix:** Each is looked up once.
- **Test:** `a_vat_with_a_large_schema_can_be_upgraded` in crates/vats/tests/fuel.rs.
- **Cost:** None. The check still compares every pair of one enum's variants, at a few instructions each.
