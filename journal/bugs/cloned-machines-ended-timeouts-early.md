# A failover between cloned machines ended timeouts early
- **Found by:** the independent test of assumptions (case assumptions/05; row 2.3).
- **How it showed:** A timeout of an hour ended after 0.3 s.
- **Cause:** Equal boot IDs were taken for one monotonic clock, and clones share a boot ID.
- **Fix:** The clock's name includes the number of the copy, and a store that was copied or restored trusts no earlier reading. A
  volume that is moved whole between two clones shows neither, and their clocks are still taken for one.
- **Test:** `a_steady_clock_belongs_to_one_copy` in crates/node/src/boot.rs;
  `a_span_stands_still_while_its_store_is_moved_even_if_the_clock_seems_the_same` in crates/testkit/tests/sdk/clocks.rs.
- **Cost:** A span stands still during a failover between copies on one machine, as it does between machines.
