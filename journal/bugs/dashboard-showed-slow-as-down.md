# The dashboard showed a serving kernel as down once its syncs were slow
- **Found by:** the independent test of clients (case clients/122).
- **How it showed:** With syncs of 0.3 s, it had no figures for that kernel.
- **Cause:** Five commands went one after another, each waiting for a sync or two, under one limit of 2 s.
- **Fix:** They go together.
- **Test:** `no_question_of_a_sample_waits_for_the_answer_to_another` in crates/dashboard/src/sample.rs.
- **Cost:** 56 kernels are asked at once, not 128.
