# A restored backup served before every member had confirmed it
- **Found by:** the independent tests of the operator's tools and of recovery (cases operator/03, recovery/02, recovery/80;
  row 1.9).
- **How it showed:** Money was spent twice after a restore: when the peer that had seen the first payment first connected
  after the backup, when it was retired, and when it had lost its own disk.
- **Cause:** The store waited only for peers that it had a pair with, and took a retirement or any greeting for a
  confirmation.
- **Fix:** It waits for every member of the roster, including those added meanwhile. Only a greeting counts, and not one from
  a later incarnation than the store knows, or from one that lacks what it had acknowledged. Two stores that are restored
  together still confirm each other, as they must when a whole site is moved: history that only those two saw has no witness
  left. The mark of the history tells their vats.
- **Test:** `a_backup_waits_for_a_member_that_first_connected_after_it_was_taken`,
  `retiring_a_member_does_not_confirm_a_backup_and_a_new_incarnation_gets_past_it` and
  `a_peer_that_has_lost_its_own_disk_does_not_confirm_a_backup` in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** Availability: a moved or restored store needs every member to answer, or else a new incarnation.
