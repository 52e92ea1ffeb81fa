# A failover between cloned machines ended timeouts early
- **Found by:** the independent test of assumptions (case assumptions/05; row 2.3).
- **How it showed:** A timeout of an hour ended after 0.3 s.
- **Cause:** Equal boot IDs were taken for one monotonic clock, and clones share a boot ID.
- **Fix:** The clock's name includes the number of the copy.
- **Test:** `a_steady_clock_belongs_to_one_copy` in crates/node/src/boot.rs.
- **Cost:** A span stands still during a failover between copies on one machine, as it does between machines.
