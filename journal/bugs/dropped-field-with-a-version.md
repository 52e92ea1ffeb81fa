# Dropping a migrated field made its objects unreadable

- **Found by:** the independent test of TypeScript vats (typescript/02).
- **How it showed:** Every use of an account trapped as malformed CBOR.
- **Cause:** A field that the code lacked was skipped as a plain value, which has no version tag.
- **Fix:** The tag is skipped too, and old code copies a later field without decoding it. An upgrade makes such objects
  readable again.
- **Cost:** None.
- **Test:** `a_migrated_field_can_be_dropped_and_is_kept_by_code_that_lacks_it` in
  crates/typescript/tests/typescript/upgrades.rs. It failed without the fix.
