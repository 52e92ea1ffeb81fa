# One member's traces left no room for any other

- **Found by:** the independent test of the core (case peers/109).
- **How it showed:** with 64 traces kept open, a call that waited on itself in one vat was open after 70 s.
- **Cause:** all traces shared one allowance, first come first served.
- **Fix:** a kernel's own traces always have room. Once peers have used up theirs, only one that has had its share is refused.
- **Test:** `a_member_that_keeps_many_traces_open_leaves_a_kernel_room_for_its_own` in lab/sim/tests/scenarios/false_traces.rs.
- **Cost:** traces may take a few times the memory that they could.
