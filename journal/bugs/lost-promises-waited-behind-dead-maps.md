# Dropped maps kept a lost peer's promises from being rejected
- **Found by:** the independent stress test (case stress/11; row 3.5).
- **How it showed:** 17,953 of 20,000 promises were open after 62 s, and 20 million dead entries were stored.
- **Cause:** all jobs shared one queue, and a fifth of the thread.
- **Fix:** jobs that only tidy up have their own queue, and a quarter of the steps while others wait. Past 4,096 jobs, they get the share of a queue that has fallen behind.
- **Test:** `a_lost_peers_promises_are_rejected_ahead_of_a_backlog_of_dead_maps` in lab/sim/tests/scenarios/backlogs.rs, which failed without the fix.
- **Cost:** A kernel that drops maps at full load runs fewer calls.
