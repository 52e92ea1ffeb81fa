# Accepted upgrades left records unreadable or changed

- **Found by:** the independent tests of vats (cases vats/12, vats/74, vats/75 and vats/76; row 2.5).
- **How it showed:** Objects trapped after a widening to 128 bits in a tagged enum, a new newtype of an `Option`, a
  field under `cfg`, or a compact field's lost default. A list read as a set, a payee as an earlier untagged variant,
  and euros as cents.
- **Cause:** The schema did not describe what serde does in each of those. After SDK 0.3, which saved only names, types
  were not compared at all.
- **Fix:** The description is derived after `cfg`. It knows newtypes, sets, `Moment`s, nested versions, where serde
  reads from a copy, and the order of untagged variants. An upgrade from code that saved no types is refused unless its
  author vouches for them. SDK 0.4 did not save sets, `Moment`s or nested versions, so [the first upgrade from it](first-upgrade-from-sdk-0-4.md)
  cannot compare those.
- **Test:** `what_serde_could_not_read_is_refused`, `what_would_be_read_as_another_value_is_refused` and
  `types_that_an_older_sdk_did_not_save_need_their_authors_word` in crates/testkit/tests/sdk/schemas.rs.
- **Cost:** The constant `Vat::TYPES_UNCHANGED_SINCE_SDK_3`. The saved schema has more text, which SDK 0.4 passes over.
