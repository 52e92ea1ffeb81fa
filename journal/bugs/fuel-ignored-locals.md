# Fuel did not bound a crank's time

- **Found by:** the independent test of assumptions (case assumptions/08; row 3.4).
- **How it showed:** A loop over a function with 28,000 locals stopped the kernel's thread for 2.5 s, and ran aside for
  a minute.
- **Cause:** A call cost 1, however many locals its function had to zero.
- **Fix:** A function pays 1 at its entry for each parameter, local and result beyond 64.
- **Test:** `a_call_pays_for_a_large_frame` in crates/sandbox/tests/sandbox/limits.rs.
- **Cost:** None.
