# Moving a promise's long queue took quadratic time
- **Found by:** the independent test of the fixes to full disks (case core/723). No release has it.
- **How it showed:** with `promise_queue_entries` raised and a small `checkpoint_bytes`, 300,000 calls froze the kernel for 156 s.
- **Cause:** since moving-a-queue-outgrew-the-disk.md a queue moves in many steps, and each probed all that was left.
- **Fix:** a later step probes and moves at most a step's rows, and does not probe the consequences behind it.
- **Test:** `a_step_reads_only_the_part_of_a_promises_queue_that_it_moves` in lab/sim/tests/scenarios/cold.rs.
- **Cost:** a queue that outgrows one step takes a step for each 32 of its other calls.
