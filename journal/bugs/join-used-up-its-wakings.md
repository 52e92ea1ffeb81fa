# One join of 400 calls trapped as having waited 256 times

- **Found by:** the independent test of TypeScript vats (typescript/09).
- **How it showed:** A payroll trapped after its payments had left.
- **Cause:** With several waits, each answer woke the call and counted.
- **Fix:** A waking that ends no wait is not saved. After 128 wakings, a call with too many answers still to come takes
  them in batches.
- **Cost:** Such answers are seen later, by at most about a quarter of the time so far.
- **Test:** `a_join_takes_hundreds_of_answers_that_come_one_by_one` in crates/typescript/tests/typescript/waits.rs. It
  failed without the fix.
