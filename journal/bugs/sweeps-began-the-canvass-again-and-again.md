# When hundreds of peers were lost together, the end of each one's sweep had every member asked again
- **Found by:** `bench storm`, whose bystanders waited seconds once the peers had returned as new incarnations (W12).
- **How it showed:** With 150 peers, the hub's commits fell to a tenth from the moment that its first sweep ended, though its thread was almost idle. Each peer took 2,000 entries from other peers in 13 s.
- **Cause:** Each sweep's end began the canvass afresh. A member answers only after a roll call, which sends a durable `Ping` on each of its links, and new incarnations link to every member.
  So each made about 15 roll calls where two would do, and their syncs took the disk that they shared with the hub.
- **Fix:** The first round waits until no sweep is left.
- **Cost:** What one lost peer held is kept until the others have been swept.
- **Test:** `members_are_not_asked_about_a_lost_peer_while_the_sweep_of_another_would_have_them_asked_again` in lab/sim/tests/scenarios/handoff.rs.
