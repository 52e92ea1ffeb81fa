# Listing references to large objects kept them all in memory, and the kernel aborted at every start
- **Found by:** the review of the core's fixes (case core/44; rows 1.4 and 1.5).
- **How it showed:** a kernel with 1 GiB aborted on a failed allocation when a peer asked for references to 500 objects of 2 MB, and
  again at each start, since the peer repeated the call.
- **Cause:** to hold or pass a node reads its row, and rows left the cache only between steps.
- **Fix:** once the large nodes read since the last eviction pass fill the row cache's budget, each further one takes the place of
  the last, unless that has been changed. Those reads wait for the disk, so a row that a step has seen never looks absent to it.
- **Test:** `one_crank_lists_objects_that_outweigh_the_row_cache` in lab/sim/tests/scenarios/large_rows.rs.
- **Cost:** such a step reads each row several times, and all other work waits for it. Decoded rows can take twice their budget meanwhile.
