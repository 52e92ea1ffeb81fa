# A crank that ran aside was charged again for each cold row
- **Found by:** the independent test of the design (case design/04; row 2.6).
- **How it showed:** a broadcast of 32.0 MB was `Trapped` after a restart, and worked once its targets were cached.
- **Cause:** a question that met a cold row was put again, and the host had charged for it before it missed.
- **Fix:** whatever such a question was charged is given back, for every kind of question.
- **Test:** `a_crank_aside_is_charged_once_for_a_question_that_met_cold_rows` in crates/sandbox/tests/sandbox/limits.rs.
- **Cost:** None.
