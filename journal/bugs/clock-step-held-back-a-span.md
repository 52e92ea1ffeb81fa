# A clock that was set back held up a timeout

- **Found by:** the independent test of TypeScript vats (typescript/20).
- **How it showed:** A timeout of 6 s had not ended after 30 s.
- **Cause:** The kernel was given only the nearest deadline, which was by the wall clock.
- **Fix:** A timer by the other clock opens a promise with its deadline, and waits for that.
- **Cost:** One promise for each such timer.
- **Test:** `a_span_and_a_time_of_day_each_follow_their_own_clock` in crates/typescript/tests/typescript/waits.rs. It
  failed without the fix.
