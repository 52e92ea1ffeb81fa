# A flood of cold reads held the kernel's thread once it had filled the row cache
- **Found by:** the independent test of leads (case leads/38). This is what cold-flood-stopped-the-door.md left.
- **How it showed:** with reads of 50 ms, a warm vat's calls took a median of 5 ms, but five in a row took up to 1.3 s.
- **Cause:** once heavy rows overrun the cache's budget, reads hold the thread until an eviction pass has ended. With little memory, a pass began only at that
  same point, and each of its slices then waited for a read.
- **Fix:** a pass begins at half of the budget. The case's longest call took 0.04 s in 2 of 2 runs.
- **Test:** `a_flood_of_reads_that_outweigh_the_row_cache_never_holds_the_thread` in lab/sim/tests/scenarios/cold.rs.
- **Cost:** where the row cache is under four epochs, up to twice as many passes while it fills.
