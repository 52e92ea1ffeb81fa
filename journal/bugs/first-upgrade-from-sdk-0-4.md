# The first upgrade from SDK 0.4 cannot see a list become a set

- **Found by:** reading, beside [the fix for later upgrades](upgrade-could-not-read-records.md) (case vats/90; row 2.5).
- **How it showed:** Payments of 50, 50 and 20 added up to 70. A `Time` that becomes a `Moment`, and a nested record's new version, pass too.
- **Cause:** SDK 0.4 saved the same schema for both types.
- **Fix:** None. The check has the same old schema and the same new code as when a vat that always had a set is rebuilt, which
  must be accepted. Only some record may differ, and an upgrade cannot read them all. Refusing both would stop every unchanged
  vat with a set or a `Moment`, and, to catch a `Moment` that becomes a number, every one with a `u64`. Once a vat has been rebuilt, these changes are refused.
- **Test:** The case, which is expected to fail.
- **Cost:** None.
