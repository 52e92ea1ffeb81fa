# A full disk went on storing a peer's pipelined calls

- **Found by:** the independent test of the core (case core/110).
- **How it showed:** 400 calls of 1 MB to open promises used up the reserve. The kernel stalled, and never took the call that would have freed them.
- **Cause:** only a crank was judged for space, and a call that waits has not run one.
- **Fix:** on a full disk, peers' calls wait only up to 16 KiB for each promise and 1 MiB for each vat. The rest get `QueueFull`.
- **Test:** `a_full_disk_stores_no_large_calls_to_wait_for_promises` in lab/sim/tests/scenarios/disks.rs.
- **Cost:** on a full disk, a large call that would have finished something is refused if it must wait.
