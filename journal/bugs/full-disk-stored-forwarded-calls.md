# A full disk went on storing a peer's calls for a third kernel
- **Found by:** the independent test of the core (cases core/92 and core/262; row 3.1).
- **How it showed:** calls to a promise that an absent kernel decides went into its outbox, however little room was left.
- **Cause:** they run no crank here, and only cranks and calls that wait here were judged. Nor did a call count as adding anything if it
  returned an open promise, or if it waited for a vat with no arguments.
- **Fix:** on a full disk the first two get `QueueFull`, and a waiting call counts 128 bytes more. Long results of the kernel's own calls cannot
  be refused, and are the subject of long-values-stalled-a-full-disk.md.
- **Test:** `a_full_disk_stores_no_calls_to_forward` and `a_full_disk_stores_no_calls_to_follow_an_open_promise` in
  lab/sim/tests/scenarios/disks.rs.
- **Cost:** such a call is refused, though it might have finished something.
