# `send_failed` and `on_broken` used up a full disk
- **Found by:** reading the code for what nothing judges for room, and then the simulator.
- **How it showed:** 300 notices each stored 200 KB on a disk of 30 MB. The kernel then answered no one, at any vat.
- **Cause:** only calls and resumed calls were judged for room.
- **Fix:** a notice that adds over 16 KiB and does not fit parks its vat, until there is space or the vat gets other code or is terminated. It cannot be declined, since no one could be told.
- **Test:** `notices_wait_to_store_long_rows_until_there_is_space` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** that vat's later tasks wait too, even ones that would free space.
