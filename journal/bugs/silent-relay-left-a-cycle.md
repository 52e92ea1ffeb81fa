# A cycle was not traced again after a relayed kernel had been silent

- **Found by:** the independent test of the core (case core/103).
- **How it showed:** a promise that waited on itself over three kernels was open 75 s after all links were up.
- **Cause:** only a silent neighbour made a wait be traced again. Otherwise it took a new connection to the tracer, or the slow rounds.
- **Fix:** any kernel that was asked and gave no answer does, the tracer included, and also in the rounds after a restart.
- **Test:** `a_promise_cycle_is_rejected_in_time_though_a_relayed_kernel_was_away_at_first` in lab/sim/tests/scenarios/cycles.rs.
- **Cost:** waits that lead across a distant cut are traced every 5 s while it lasts.
