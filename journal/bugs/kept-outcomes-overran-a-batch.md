# Long outcomes under many keys filled a small disk in one record, and the kernel stalled
- **Found by:** `clients_keys_share_one_long_value`, once a change elsewhere had shifted its random draws.
- **How it showed:** One value of 200 KB settled 300 keyed calls on a disk of 30 MiB. The kernel logged 25 MB at once, and then waited for a checkpoint that had no room.
- **Cause:** An outcome that is kept under a key was not counted as written, so only time ended its batch. The kernel looks at the room between batches.
- **Fix:** It is counted.
- **Test:** The same, in lab/sim/tests/scenarios/small_disks.rs. It now also bounds the longest record.
