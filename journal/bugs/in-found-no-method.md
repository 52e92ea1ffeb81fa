# `in` found no method of a stored object

- **Found by:** the independent test of TypeScript vats (typescript/11).
- **How it showed:** Interest was skipped.
- **Cause:** It saw only fields.
- **Fix:** It looks at the class too.
- **Cost:** None.
- **Test:** `in_finds_methods_and_getters` in crates/typescript/tests/typescript/objects.rs. It failed without the fix.
