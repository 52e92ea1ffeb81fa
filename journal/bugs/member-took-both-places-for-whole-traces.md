# One member could keep both places for whole traces

- **Found by:** review of the fix in member-held-up-the-tracer.md, and then a scenario.
- **How it showed:** while it kept two open at a kernel, a large promise cycle through that kernel was never rejected.
- **Cause:** the places went to whoever came first, and one member can run several traces.
- **Fix:** a member that has both gives one up to another.
- **Test:** `a_member_that_keeps_whole_traces_open_leaves_a_place_for_another` in lab/sim/tests/scenarios/false_traces.rs.
- **Cost:** the trace that loses its place is run again.
- **Still open:** a place counts for the link that its trace came by. So two members can keep both, and so can one that sends its second trace through a relay. See
  `known_issue_whole_traces_that_are_kept_open_by_way_of_two_members_leave_no_place_for_another`.
