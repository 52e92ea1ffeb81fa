# Old code trapped on a property that was dropped before it

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** After any upgrade, a waiting payment trapped before its credit.
- **Cause:** Old code took every undeclared property for later code's.
- **Fix:** It passes over those that its own `static dropped` lists.
- **Cost:** An upgrade that takes a property off that list is refused.
- **Test:** `old_code_passes_over_what_was_dropped_before_it_but_not_what_was_added_after` in
  crates/typescript/tests/typescript/upgrades.rs. It failed without the fix.
