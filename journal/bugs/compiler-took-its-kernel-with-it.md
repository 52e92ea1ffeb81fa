# A compiler that ran out of memory could take its kernel with it

- **Found by:** the independent test of assumptions, by reading.
- **How it showed:** It was not run, for want of systemd and Kubernetes.
- **Cause:** Both end a whole group when one process is killed, and the system picks the largest.
- **Fix:** The unit has `OOMPolicy=continue`, and the compiler asks to be killed first. In a group that is killed together, it looks every 5 ms, and ends once less than 128 MiB is left.
- **Cost:** In a nearly full container, compiling fails. Growth of over 128 MiB between two looks is missed.
- **Test:** `test_a_compiler_is_killed_for_memory_before_its_kernel` in clients/python/tests/test_chart.py, seen to fail without the fix. crates/sandbox/src/scarcity.rs tests its reading of groups on files of its own, and not on a real group.
