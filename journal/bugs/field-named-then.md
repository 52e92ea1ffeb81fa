# A field named `then` read as `undefined`

- **Found by:** the independent test of TypeScript vats (suspicions/24).
- **How it showed:** The write succeeded, and the read gave nothing.
- **Cause:** The name was hidden, so that no object passed for a promise.
- **Fix:** It is hidden only if it is no field. A field cannot hold a function.
- **Cost:** None.
- **Test:** `a_field_may_be_named_then` in crates/typescript/tests/typescript/objects.rs. It failed without the fix.
