# A one-way call with an expiry ran late, or failed unseen

- **Found by:** the independent test of the Rust SDK (sdk/04).
- **How it showed:** `with_expiry(..).notify()` ran after it had expired, and `notify().with_expiry(..)` never reached
  `send_failed`.
- **Cause:** The second modifier discarded the first. The host has no call that takes both.
- **Fix:** Neither builds. The error says to notify a local method that returns the call with its expiry, which has both
  effects.
- **Cost:** Such code must be changed.
- **Test:** The `compile_fail` examples of `Expiring` in crates/sdk/src/reference.rs. They failed without the fix.
