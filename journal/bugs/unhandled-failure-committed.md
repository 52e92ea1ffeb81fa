# A helper's unhandled failure trapped only after its crank had committed

- **Found by:** the independent test of TypeScript vats (typescript/21).
- **How it showed:** Half of a transfer was kept.
- **Cause:** The engine looked for such failures only as the method returned.
- **Fix:** It looks at the end of every crank.
- **Cost:** As in Node.js, a helper that is awaited later needs a handler by the time that it fails.
- **Test:** `each_mistake_in_a_method_traps_with_its_line_and_changes_nothing` in
  crates/typescript/tests/typescript/mistakes.rs. It failed without the fix.
