# A cycle through a dormant promise was rejected minutes after a cut
- **Found by:** the independent test of the core (case core/07; row 3.6).
- **How it showed:** it was open 75 s after a cut of 12 s had healed.
- **Cause:** a question that its home did not know yet was taken for no cycle, and its arrival makes no suspect.
- **Fix:** such a wait is traced again soon. The rounds also run fast once a peer that was too busy to ask has caught up, which has no test of its own.
- **Test:** `a_cycle_that_closes_as_a_dormant_promise_is_opened_after_a_cut_is_rejected_in_time` in lab/sim/tests/scenarios/dormant.rs, which failed without the fix.
- **Cost:** More traces during a cut.
