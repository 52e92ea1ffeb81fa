# A lost peer's holds stayed over a minute when a member failed before it answered
- **Found by:** the simulator (seed 752 at 6ec1a0f, seed 5299 at c31e041).
- **How it showed:** With every link up, a kernel still kept what a lost peer had held after 60 s.
- **Cause:** A member acknowledged the question about those holds, and lost power or its disk before it answered. A question is put again on
  each connection, but an open one did not count as something owed, so the dead connection was checked only after 60 quiet seconds.
- **Fix:** An open question counts as any other unanswered claim does, so its link is checked every 5 s.
- **Test:** `a_lost_peers_holds_end_though_a_member_loses_power_before_it_answers` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** A member that is away with a question open counts as one that is owed something.
