# A late answer won a race against a deadline that had passed

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** An approval won 1.3 s after its deadline.
- **Cause:** A sleep could not end in the crank that first awaited it.
- **Fix:** A race first ends its members that are over, so the first in its list wins, as in Node.js.
- **Cost:** A race saves one more step.
- **Test:** `a_race_of_members_that_have_ended_gives_the_first_in_its_list` in
  crates/typescript/tests/typescript/waits.rs. It failed without the fix.
