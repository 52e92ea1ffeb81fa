# A call that had awaited often did not see a race's answer for hours

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** After 220 awaits, an approval went unseen for 2.3 hours.
- **Cause:** Batches grew without a bound, to fit every waking within 256.
- **Fix:** The limit counts waits that follow each other, and not those side by side. A batch lasts at most 8 s, and
  follows only a waking that ended a wait.
- **Cost:** A join of helpers whose answers come over 8 s apart is woken, and saves a step, for each.
- **Test:** `a_race_sees_its_answer_soon_however_often_its_call_has_been_woken` in
  crates/typescript/tests/typescript/waits.rs. It failed without the fix.
