# An upgrade that added `skip_serializing` erased a field

- **Found by:** the independent test of the Rust SDK (sdk/06).
- **How it showed:** The upgrade passed, and the next write lost a court order.
- **Cause:** The check asked only whether the new code could read the field.
- **Fix:** A field that the old code wrote, and that the newest version writes under none of its names, counts as
  dropped.
- **Cost:** None.
- **Test:** `a_field_that_is_no_longer_written_counts_as_dropped` in crates/testkit/tests/sdk/schemas/misreads.rs. It
  failed without the fix.
