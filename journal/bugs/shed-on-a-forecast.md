# A moment's shortage of CPU shed over half of a slow vat's saved calls
- **Found by:** the independent check of the record (case record/16; row 4.1).
- **How it showed:** 1.5 s of stutter had 51 to 71% of a queue of 5 s rejected as `QueueFull`.
- **Cause:** the pace of the last 16 cranks was multiplied by the whole queue, and the excess was shed at once.
- **Fix:** a call is shed only once it has itself waited 30 s.
- **Test:** `a_passing_shortage_of_processor_time_makes_a_slow_vat_shed_nothing` in lab/sim/tests/scenarios/overload.rs.
- **Cost:** a call that will be shed learns so after 30 s, and no longer at once.
