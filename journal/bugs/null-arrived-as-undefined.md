# `null` arrived as `undefined`, by the order of a union
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** With `T | undefined | null`, "clear it" became "leave it".
- **Cause:** Both fit a `null`, and the first won.
- **Fix:** `null` wins.
- **Cost:** None.
- **Test:** `null_stays_null_wherever_it_is_in_a_union` in crates/typescript/tests/typescript/results.rs, seen to fail without the fix.
