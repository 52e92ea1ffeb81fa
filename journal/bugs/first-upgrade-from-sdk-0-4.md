# The first upgrade from SDK 0.4 could not see a list become a set

- **Found by:** reading, beside [the fix for later upgrades](upgrade-could-not-read-records.md) (case vats/90; row 2.5).
- **How it showed:** Payments of 50, 50 and 20 added up to 70. A `Time` that became a `Moment`, and a nested record's new version, passed too.
  In a packed record, a `Time` and a `Moment` could be exchanged in any upgrade.
- **Cause:** SDK 0.4 saved the same schema for both types, and the check took what it did not know for unchanged. A packed field had no meaning.
- **Fix:** The upgrade is refused, with a list of the places, if the new code has a set, a `Moment`, a partly untagged enum or a nested version
  where SDK 0.4 saved a schema. Only the author can tell that from a rebuild, since an upgrade cannot read every record.
- **Left:** A `Moment` of SDK 0.4 that becomes a `Time` or a number. Neither schema then has a sign of it, so the only refusal would be of every vat with a `u64`.
- **Test:** `what_sdk_4_did_not_save_of_a_type_needs_its_authors_word`, `nothing_in_a_packed_record_may_change` and
  `known_issue_a_moment_of_sdk_4_becomes_a_time` in crates/testkit/tests/sdk/schemas.rs.
- **Cost:** An unchanged vat with such a place must set `Vat::TYPES_UNCHANGED_SINCE_SDK_4` for its first upgrade, as the ledger does.
