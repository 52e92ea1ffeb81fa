# A large garbage cycle took a kernel past its memory after each restart
- **Found by:** the independent stress test (case stress/04; row 3.7).
- **How it showed:** with a budget of 256 MiB, a ring of 3 million objects took an idle kernel past 512 MiB.
- **Cause:** a whole trace had no limit on local nodes.
- **Fix:** a whole trace for garbage is cut short at a quarter of the budget, or 128 MiB, with an alarm. Traces of waits are not, since their promises must settle.
- **Test:** `a_trace_that_would_outgrow_the_budget_is_given_up_with_an_alarm_until_that_is_raised` in lab/sim/tests/scenarios/cycles.rs, which failed without the fix.
- **Cost:** Such a cycle stays on disk until the budget is raised, which is a known issue. To collect it needs a trace that spills to disk, and that was not tried.
