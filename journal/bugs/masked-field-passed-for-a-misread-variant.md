# A masked field passed for a misread variant

- **Found by:** the independent test of the Rust SDK (sdk/05).
- **How it showed:** A charge took its money, and then trapped on its result.
- **Cause:** If any part of a value was passed over or read by asking, the whole had to equal its copy.
- **Fix:** Only asking counts. A field may then differ from its copy, if no variant of it is misread.
- **Cost:** None.
- **Test:** `a_part_that_changes_as_its_type_chooses_is_no_misread_variant` in crates/testkit/tests/sdk/messages.rs. It
  failed without the fix.
