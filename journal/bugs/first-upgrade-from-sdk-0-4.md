# The first upgrade from SDK 0.4 could not see a list become a set

- **Found by:** reading, beside [the fix for later upgrades](upgrade-could-not-read-records.md) (case vats/90; row 2.5).
- **How it showed:** Payments of 50, 50 and 20 added up to 70. A `Time` that became a `Moment`, and a nested record's new version, passed too.
  In a packed record, a `Time` and a `Moment` could be exchanged in any upgrade.
- **Cause:** SDK 0.4 saved the same schema for both types, and the check took what it did not know for unchanged. A packed field had no meaning.
- **Fix:** The upgrade is refused, with a list of the places, wherever SDK 0.4's schema leaves a doubt. That is each set, `Moment`, partly untagged enum
  and nested version of the new code, and each `u64`, enum and optional field of the old, which may have been a `Moment`, partly untagged or given another default.
  Only the author can tell a change from a rebuild, since an upgrade cannot read every record.
- **Test:** `what_sdk_4_did_not_save_of_a_type_needs_its_authors_word` and `nothing_in_a_packed_record_may_change` in crates/testkit/tests/sdk/schemas.rs;
  `what_sdk_4_may_have_had_in_place_of_a_plain_type_needs_its_authors_word` in schemas/misreads.rs beside it.
- **Cost:** Nearly every vat, even if unchanged, must set `Vat::TYPES_UNCHANGED_SINCE_SDK_4` for its first upgrade, as the examples do.
