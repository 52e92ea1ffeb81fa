# The dead letter of an answer said "did not run" of a call that ran
- **Found by:** the independent test of recovery (case recovery/31; row 2.9).
- **How it showed:** An exported resolution had the effect `did_not_run`.
- **Cause:** Every kind of entry was given the effect of a call that never left.
- **Fix:** An answer has the effect of the call that it answers.
- **Test:** `the_dead_letter_of_an_answer_says_that_its_call_ran` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** None.
