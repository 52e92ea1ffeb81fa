# A crank that was run again kept the log lines of its dropped run
- **Found by:** the independent test of vats (case vats/18; row 4.4).
- **How it showed:** 9 lines for 5 cranks.
- **Cause:** each turn aside gave out its lines at once.
- **Fix:** the lines stay in the crank's draft until it has a verdict.
- **Test:** `a_long_crank_ends_though_the_promises_that_it_looks_at_keep_settling` in crates/kernel/tests/reruns.rs.
- **Cost:** None.
