# A default export or a generator was reset in silence

- **Found by:** the independent test of TypeScript vats (typescript/16, suspicions/19).
- **How it showed:** Every order got the ID 1, and overwrote the last.
- **Cause:** Only named constants were frozen, and of those only some kinds.
- **Fix:** The default export is frozen too, as is each class and instance that the top level makes. Iterators trap when
  they are advanced, and buffers when they have changed.
- **Cost:** Each instance of a plain class runs one more check as it is made.
- **Test:** `no_counter_of_the_top_level_is_reset_in_silence` in crates/typescript/tests/typescript/mistakes.rs. It
  failed without the fix.
