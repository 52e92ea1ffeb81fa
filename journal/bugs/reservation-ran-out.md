# A backup and its original were both fenced when a reservation ran out
- **Found by:** the simulator's sweep of cuts across a backup's confirmation.
- **How it showed:** a cut let the backup's marks reach only some members. Another member restarted, or waited 30 s, and then took a newer mark from the original.
- **Cause:** a reservation was kept in memory and had a time limit, and no one step decided between the stores.
- **Fix:** reservations are stored, and [one member decides](../which-store-serves.md#a-backup-beside-its-original).
- **Left:** a member of release 0.5 stores no reservation.
- **Test:** `one_of_the_two_goes_on_when_a_long_cut_gives_each_some_of_the_members`, and the three after it, in lab/sim/tests/scenarios/twins.rs.
- **Cost:** a restore takes one more round trip and sync, and each member keeps a row for it.
