# `update` dropped a new value that had only some properties
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** A deposit was confirmed, and nothing was stored.
- **Cause:** Only a result that fitted the whole type counted as a new value.
- **Fix:** Any new value of the same kind does.
- **Cost:** A function that returns some other object must use braces.
- **Test:** `an_update_that_returns_part_of_a_new_value_traps` in crates/typescript/tests/typescript/maps.rs, seen to fail without the fix.
