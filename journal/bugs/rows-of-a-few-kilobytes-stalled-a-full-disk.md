# Many rows of a few kilobytes stalled a full disk
- **Found by:** the independent test of the fixes to full disks (case core/720).
- **How it showed:** 3,000 notices or suspended calls each stored 15 KB on a full disk. No vat ran until there was more space.
- **Cause:** any number of cranks could add 16 KiB unjudged, and the reserve pays only for short rows.
- **Fix:** once the store has grown by 2 MiB in the last of the room, a crank that adds over 512 bytes of rows is judged too.
- **Test:** `many_rows_of_a_few_kilobytes_wait_until_there_is_space` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** such a crank waits, or its call is declined, while the disk may still have about 2 MiB.
