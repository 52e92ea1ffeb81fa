# Only the founding copy knew whether a kernel had run before

- **Found by:** review of the fix in directory-from-before-its-first-start.md.
- **How it showed:** by reading. If the founder lost the lead before its first record, a prepared copy began a history that counted as a later one, so a new
  ledger started closed. A copy that was made by `init` could do the opposite, and begin a "first" history where the founder had been asked for a new incarnation.
- **Cause:** the copy that booted went by its own `first-run` file.
- **Fix:** the founder says it in the top 20 bits of the lineage's number, which every copy has.
- **Test:** `every_copy_knows_whether_the_founder_began_the_kernels_first_log` in crates/copies/tests/copies/histories.rs. None stages that failover on real processes.
- **Cost:** such a number has 44 random bits.
