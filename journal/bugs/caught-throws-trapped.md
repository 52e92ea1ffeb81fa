# A caught error of a constructor or an accessor trapped

- **Found by:** the independent test of TypeScript vats (typescript/10).
- **How it showed:** One bad row failed a whole batch.
- **Cause:** The engine aborted on an accessor's error, and stored half-made objects.
- **Fix:** The error goes back to the program. An unfinished object that was given to nothing is not stored.
- **Cost:** A constructor that forgets a field traps only when its object is used.
- **Test:** `what_a_constructor_or_an_accessor_throws_can_be_caught` in crates/typescript/tests/typescript/objects.rs.
  It failed without the fix.
