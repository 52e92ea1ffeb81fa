# One member could keep both places for whole traces

- **Found by:** review of the fix in member-held-up-the-tracer.md, and then a scenario.
- **How it showed:** while it kept two open at a kernel, a large promise cycle through that kernel was never rejected.
- **Cause:** the places went to whoever came first, and one member can run several traces.
- **Fix:** a member that has both gives one up to another.
- **Test:** `a_member_that_keeps_whole_traces_open_leaves_a_place_for_another` in lab/sim/tests/scenarios/false_traces.rs.
- **Cost:** the trace that loses its place is run again. Two such members can still keep both places.
