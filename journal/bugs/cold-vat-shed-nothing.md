# Calls to a vat whose rows were on disk queued for minutes
- **Found by:** the independent review of the design (case design/02; row 3.5).
- **How it showed:** after 65 s, half of 15,000 calls had neither run nor been refused.
- **Cause:** only a vat that was slow or had run aside timed its queue.
- **Fix:** every queue that outlasts a batch is timed. The head's age starts overtaking at 0.5 s, and shedding at 30 s.
- **Test:** `calls_that_queue_behind_slow_reads_run_or_are_shed_within_a_minute` in lab/sim/tests/scenarios/cold.rs, which failed without the fix.
- **Cost:** Any vat may now shed a call. One whose calls are being overtaken runs on the kernel's own thread until its queue empties.
