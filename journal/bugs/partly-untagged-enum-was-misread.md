# A partly untagged enum read as another variant after an upgrade

- **Found by:** the independent test of the fixes to vats (cases vats/445 and vats/446; row 2.5).
- **How it showed:** `Nobody` read as `Account("Nobody")` once it was made untagged. In the first upgrade from SDK 0.4, `Cents(50)` read as a new, earlier `Percent(50.0)`.
- **Cause:** The schema said that some variant was untagged, and not which. The order was checked only if the old schema said so, as SDK 0.4's never did.
- **Fix:** Each untagged variant is marked, and the order is checked if the new code has one.
- **Test:** `a_partly_untagged_enum_keeps_its_tags_and_its_order` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** None.
