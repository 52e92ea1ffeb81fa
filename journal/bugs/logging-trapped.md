# A log line trapped its call

- **Found by:** the independent test of TypeScript vats (suspicions/34).
- **How it showed:** A memo that was cut within an emoji failed a payment. So did a value with a cycle.
- **Cause:** The line was converted as strictly as a stored value.
- **Fix:** Both are shown by a mark.
- **Cost:** None.
- **Test:** `any_value_can_be_logged` in crates/typescript/tests/typescript/objects.rs. It failed without the fix.
