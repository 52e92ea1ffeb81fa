# An open call took a new subclass's objects for revoked

- **Found by:** the independent test of TypeScript vats (typescript/13).
- **How it showed:** It summed 100 for 200.
- **Cause:** Old code has no such class.
- **Fix:** The upgrade is refused while calls are open, unless `despiteOpenCalls` lists the class.
- **Cost:** Such an upgrade waits.
- **Test:** `a_subclass_is_not_added_under_calls_that_would_not_know_it` in
  crates/typescript/tests/typescript/upgrades.rs. It failed without the fix.
