# An ended incarnation served clients after a restart, or after a change of key
- **Found by:** the independent test of recovery (case recovery/81), and a reading of the protocol.
- **How it showed:** A fenced, ended incarnation that was restarted away from its peers confirmed writes. One whose successor
  had another key was not fenced by its only peer at all.
- **Cause:** The fence was kept only in memory, and the only proof of a successor came from the key.
- **Fix:** A proved fence is saved. A mark that the successor signed with the store's secret, which a backup carries, is
  proof too. Unproved words are saved for each member, and two of them fence the kernel for as long as they stand. A
  successor with neither the store nor the key shares no secret with its predecessor, so one member's word for it cannot be
  told from a lie, and only raises an alarm.
- **Test:** `an_ended_incarnation_stops_for_one_peer_after_a_change_of_key` and
  `the_fence_of_an_ended_incarnation_outlasts_a_restart_while_its_peers_are_away` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** A new table in row format 4.
