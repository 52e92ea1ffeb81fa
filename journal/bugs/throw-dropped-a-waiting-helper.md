# A throw dropped a helper that still waited

- **Found by:** the independent test of TypeScript vats (typescript/12).
- **How it showed:** A debit stood, its credit never ran, and no call was kept.
- **Cause:** Helpers were counted by their waits for the kernel, and two shared one.
- **Fix:** The engine follows JavaScript's own promises, and the crank that made each.
- **Cost:** A crank keeps its promises in memory until it ends.
- **Test:** `a_throw_traps_exactly_if_a_helper_of_an_earlier_crank_still_waits` in
  crates/typescript/tests/typescript/mistakes.rs. It failed without the fix.
