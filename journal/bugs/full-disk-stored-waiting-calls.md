# A full disk went on storing a peer's pipelined calls

- **Found by:** the independent test of the core (cases core/110 and core/164).
- **How it showed:** 400 calls of 1 MB to open promises used up the reserve. The kernel stalled, and never took the call that would have freed them.
- **Cause:** only a crank was judged for space, and a call that waits has not run one.
- **Fix:** on a full disk, peers' calls wait only up to 1 MiB for each vat, and never for a promise. The rest get `QueueFull`. Allowing 16 KiB for each promise was tried, and 9,000 promises filled the disk.
- **Test:** `a_full_disk_stores_no_calls_to_wait_for_promises` in lab/sim/tests/scenarios/disks.rs.
- **Cost:** on a full disk, a pipelined call is refused if it must wait, though it might have finished something.
