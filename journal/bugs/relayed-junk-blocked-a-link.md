# A member had a kernel relay junk to an honest peer, and calls waited behind it
- **Found by:** the independent test of peers (case peers/05; row 3.9).
- **How it showed:** Two minutes of false answers stood in the outbox to a peer on a slow link.
- **Cause:** A relayed trace was charged to no one, and counted as no bytes.
- **Fix:** One peer's traces are passed on to another only while under 1 MiB of them is unacknowledged.
- **Test:** `a_member_can_have_only_so_much_relayed_that_has_not_been_acknowledged` in
  lab/sim/tests/scenarios/nonsense/bounds.rs.
- **Cost:** A trace that meets the bound is tried again later.
