# Modules went ahead of heartbeats, and a follower's restart stopped the kernel
- **Found by:** the independent test of recovery (case recovery/34; row 3.7).
- **How it showed:** With 40 vats and a link of 20 Mbit/s, calls waited 7 s and there was an election.
- **Cause:** Up to 16 MiB of modules were queued first on each new connection.
- **Fix:** They go one at a time, at 500 kB a second.
- **Test:** `modules_go_in_order_and_leave_the_link_free_between_them` in crates/node/src/outlets/modules.rs.
- **Cost:** A copy that is elected within half a minute of its start may have to compile a module first.
