# A vat of 0.4.0, rebuilt with no change, was refused as an upgrade

- **Found by:** the review of the fixes to vats (case vats/44).
- **How it showed:** A newtype of an `Option` "may be missing", and the new code "lacks" a field under `#[cfg(test)]`.
- **Cause:** SDK 0.4 described both wrongly, and its schema was believed.
- **Fix:** Its schema is corrected by what the new code says of the same places. A field under any other `cfg` may have been
  in the old module and hold data, so it still needs `DROPPED`.
- **Test:** `a_newtype_of_an_option_outlasts_the_upgrade_from_sdk_4` and
  `what_only_tests_have_is_not_missed_in_the_upgrade_from_sdk_4` in crates/testkit/tests/sdk/schemas.rs.
- **Cost:** The first upgrade from SDK 0.4 cannot see that an `Option` has become a newtype of one. A record that lacks the
  field then traps until that is undone.
