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
- **Cost:** up to twice the traces while one is slow.
- **Later:** a cycle that needed a whole trace, or over 5 s, still waited for hours. Such waits now get a whole trace beside the overdue one. It asks
  for 25 s, but only for 5 s of those that the overdue one is waiting for. The two tests before the last in false_traces.rs show it. A second such
  member can now delay a small cycle by 30 s.
- **Left:** a cycle that takes over 25 s to trace still waits behind such a member, for up to 8,192 of its answers. A longer deadline would let
  two members keep every small cycle past 60 s. The `known_issue_` test in false_traces.rs shows it.
