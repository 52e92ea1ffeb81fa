# A throw undid the end of a helper that was woken with it

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** A debit stood, its credit was rolled back, and no call was kept.
- **Cause:** Only helpers that still waited counted.
- **Fix:** A throw also traps if an earlier crank's helper ended in this one after a change, and was a join's member or
  ran on another strand. A helper that is simply awaited is a part of its method, and is rolled back with it.
- **Cost:** Each use of a field notes a number. A field that such a helper only read, and the method then changed,
  counts as its change.
- **Test:** `a_throw_never_undoes_the_end_of_a_helper_that_ran_beside_it` in
  crates/typescript/tests/typescript/waits.rs. It failed without the fix.
