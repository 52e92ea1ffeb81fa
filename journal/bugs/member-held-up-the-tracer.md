# One member could hold up the search for every cycle

- **Found by:** the independent test of the core (case peers/112).
- **How it showed:** a member answered each question of a trace late, and always had more to say. A promise that waited on itself
  within one kernel stayed open, and garbage stayed, for as long as that went on.
- **Cause:** a kernel ran one trace for promises and one for garbage, and each waited for its slowest peer. One answer could also
  use up a trace's room for kernels, by inventing them.
- **Fix:** a deadline alone would never find a cycle that is honestly slow to trace. So the trace still waits, and once it is overdue,
  batches with a deadline run beside it. Each peer also keeps a share of the room for kernels.
- **Test:** `a_member_that_always_has_more_to_say_holds_up_no_promise_cycle_that_it_is_not_on` and the two after it in
  lab/sim/tests/scenarios/false_traces.rs. `a_cycle_that_crosses_a_long_link_many_times_is_rejected` in deadlocks.rs holds the slow case.
- **Cost:** up to twice the traces while one is slow. Release 0.4 takes part in only one at a time, so a cycle through it that takes
  over 10 s to trace may wait for its upgrade.
- **Left:** a cycle that itself needs over 5 s or a whole trace still waits behind such a member, for up to 8,192 of its answers. Each batch
  that leads to the member takes up to 15 s. `known_issue_a_cycle_that_needs_a_whole_trace_waits_behind_a_member_that_always_has_more_to_say` shows the first.
