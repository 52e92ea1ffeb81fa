# A branch cost 1, however many values it moved

- **Found by:** reading, beside [the fix for large frames](fuel-ignored-locals.md).
- **How it showed:** A branch out of a block with 1,000 results was charged as any other.
- **Cause:** A frame was paid for only at its function's entry.
- **Fix:** Each branch, and each end of a block, pays 1 for each value beyond 64 in the module's widest type. Charging for
  locals too was tried, and starved deployed debug builds (case vats/190), so locals that a branch moves are still free.
- **Test:** `a_branch_pays_for_the_values_that_it_may_move` in crates/sandbox/tests/sandbox/limits.rs.
- **Cost:** None.
