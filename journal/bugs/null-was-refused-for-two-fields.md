# `null` was refused for two optional fields
- **Found by:** the test of suspicions (suspicions/43).
- **How it showed:** `may_wait` and `id_per_payer` gave `BadArguments`.
- **Cause:** They lacked `or_default`.
- **Fix:** They have it.
- **Cost:** None.
- **Test:** `each_optional_field_of_a_settlement_takes_null`, which failed before the fix.
