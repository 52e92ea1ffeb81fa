# One step read more large rows than memory holds, at every start

- **Found by:** the independent test of the core (cases core/105 to core/108, and peers/111).
- **How it showed:** with 1 GiB, a crank that overwrote 500 entries of 2 MB, woke 500 such calls or moved 500 such queues aborted the kernel. Its peer repeated the call, so every start died. 500 look-ups of large outcomes did the same once.
- **Cause:** only objects and promises were kept within the row cache's budget during a step. A map's write kept the place of its old row, so that could not be let go.
- **Fix:** every table lets go of heavy rows once they overrun the budget, and a write keeps no place. Rows count until an eviction pass has ended, where they were forgotten as it began.
- **Test:** `one_crank_settles_promises_whose_queues_outweigh_the_row_cache` in lab/sim/tests/scenarios/large_rows.rs.
- **Cost:** one more look-up in memory for each write to a map. Past the budget, such reads hold the kernel's thread.
