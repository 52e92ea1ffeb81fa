# `reconciled` left restored deals on hold, unlisted
- **Found by:** the independent test of the money fixes (case money/585).
- **How it showed:** No mandate broke in a restore, so no `connect` was made. After `reconciled` and `reopen` no alarm was left, and a deal's money was still on hold.
- **Cause:** Only `connect` went on to wake restored settlements.
- **Fix:** `reconciled` does the same whenever it renews a connection.
- **Test:** `a_restored_deal_is_listed_though_only_reconciled_connects_its_ledger` in vats/settlement/tests/settlement/closed.rs.
- **Cost:** Such a deal is listed only then, so its legs are resolved after the other steps.
