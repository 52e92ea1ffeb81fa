# One client could run a kernel out of memory with copies of a result

- **Found by:** the independent test of the design, clients and leads (cases design/03, clients/12, leads/21; row 1.5).
- **How it showed:** Thousands of waiters or look-ups of one result aborted the kernel.
- **Cause:** Each got its own copy, which waited for a sync before any limit counted it.
- **Fix:** The kernel counts results from when it copies them until they pass the gate. Past 64 MiB, one over 512 bytes is `Interrupted`. Sharing the bytes was not enough, since different results pile up in the same way.
- **Test:** `copies_of_a_large_result_are_counted_before_they_are_made` in lab/sim/tests/scenarios/keys/answers.rs.
- **Cost:** Past 64 MiB in one sync, clients ask again.
