# A partly untagged enum read as another variant after an upgrade

- **Found by:** the independent test of the fixes to vats (cases vats/445 and vats/446; row 2.5).
- **How it showed:** `Nobody` read as `Account("Nobody")` once it was made untagged. In the first upgrade from SDK 0.4, `Cents(50)` read as a new, earlier `Percent(50.0)`.
- **Cause:** The schema said that some variant was untagged, and not which. The order was checked only if the old schema said so, as SDK 0.4's never did.
  That SDK also listed what `#[cfg]` had left out, so a variant that was switched on did not look new.
- **Fix:** Each untagged variant is marked, and the order is checked if the new code has one. A part that is under `#[cfg]` may have been missing from a module of SDK 0.4.
- **Test:** `a_partly_untagged_enum_keeps_its_tags_and_its_order` and `what_is_under_cfg_may_have_been_missing_under_sdk_4` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** A required field or an early untagged variant under `#[cfg]` needs `Vat::UNCHECKED` in the first upgrade from SDK 0.4, even if it was there.
