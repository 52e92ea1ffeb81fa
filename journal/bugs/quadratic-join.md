# A join took quadratic time

- **Found by:** the independent tests (case vats/20; row 3.4).
- **How it showed:** Joins of 64,000 calls whose later half was answered first each held the kernel's thread for 19 s.
- **Cause:** Each settlement walked back over every promise that had settled.
- **Fix:** A long join remembers, in memory, how many of its first promises have settled.
- **Test:** `a_join_looks_at_each_promise_about_twice_in_whatever_order_they_settle` in crates/kernel/src/suspend.rs.
- **Cost:** None.
