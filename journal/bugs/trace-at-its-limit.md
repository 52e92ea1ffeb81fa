# A live object was collected when a trace reached its limit
- **Found by:** the independent test of the core (cases core/01 and leads/04; row 1.1).
- **How it showed:** an item that moved from a dying session's map to a live shelf during a trace of over 65,536 objects was emptied.
- **Cause:** at its limit a trace still reported an edge whose target it did not watch. A peer's seed later raised the limit, the
  target was described, and the edge that had gone was counted in place of the new hold.
- **Fix:** an edge to a node that is not watched leads to a node that is never described, at every reach and in every kernel. The
  simulator's seeds now draw limits of 4, 8 and 24 nodes.
- **Test:** `an_object_survives_if_it_moves_while_a_trace_is_at_its_limit` in lab/sim/tests/scenarios/barrier.rs.
- **Cost:** None. A kernel that still runs 0.4.0 describes its own part in the old way.
