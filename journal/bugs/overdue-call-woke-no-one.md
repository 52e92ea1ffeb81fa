# A call that was due to be refused waited until something else woke the kernel
- **Found by:** reading the fix in stall-ended-shedding.md.
- **How it showed:** in a long stall, the last 700 calls of an overload had no answer until the next checkpoint or request.
- **Cause:** `wake_at` left out the time at which the head of the door is overdue.
- **Fix:** the kernel and the engine both wake for it.
- **Test:** `the_last_calls_of_an_overload_are_refused_in_a_long_stall_though_nothing_else_happens` in lab/sim/tests/scenarios/overload.rs.
- **Cost:** None.
