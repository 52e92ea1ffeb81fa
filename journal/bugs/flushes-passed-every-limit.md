# A member's flushes carried 2 MB each past every limit, and made a record too large to write
- **Found by:** the independent tests of peers and of leads (cases peers/09, leads/20; row 1.4).
- **How it showed:** 4 GB waited behind one promise, and forwarding them aborted the kernel at every start.
- **Cause:** No queue refuses a flush, since its answer must follow the calls ahead of it. Nothing checked that it was empty,
  or that its target had resolved.
- **Fix:** A flush's arguments are dropped, and one to a promise that is still pending is rejected, since a true flush
  follows a resolution. Neither closes the link, which may be that of an honest relay.
- **Test:** `a_flush_carries_nothing_and_waits_for_no_promise` in lab/sim/tests/scenarios/nonsense/bounds.rs.
- **Cost:** None.
