# A start confirmed work that the archive could not restore
- **Found by:** reading what the promise of 2 s left out.
- **How it showed:** A kernel confirmed work all the while that it sent its rows again, its backlog, or a search of over 11 s. A restore then gave the point before the start.
- **Cause:** The wait had a head start, an overall limit, and ended at the first piece or error. The head start also added to what the last leader had left unsent.
- **Fix:** One rule: a start confirms nothing until the archive has a whole base and no backlog, for as long as each step takes under 6 s.
  A copy that saw the archive behind takes back all the log that it kept, and not 128 MiB, so a restart during an outage needs no pass over the rows.
- **Not waited for:** An archive that is away, which the promise excepts, and one that has never been whole, whose restore is refused. Waiting for that one would make setting up an archive an outage.
- **Cost:** Each start and failover waits two requests, or 1.5 s if the archive hangs. A restore to an earlier point waits for a pass over the rows.
  It could build on that point's base instead, but a piece would have to be named in part, which 0.7 cannot read.
- **Test:** `a_start_that_must_send_its_rows_again_is_awaited_for_as_long_as_that_takes` and the one after it, in crates/archive/src/tests/faults.rs.
