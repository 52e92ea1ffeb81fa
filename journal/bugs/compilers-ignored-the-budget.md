# A start with an empty cache ran a compiler for each core
- **Found by:** the test of deployments (case deployments/07).
- **How it showed:** sixteen compilers took 325 MiB in a container of 128.
- **Cause:** the leader counted only cores, and a follower counted nothing.
- **Fix:** the compiler itself has one place for each 64 MiB of the budget.
- **Test:** `a_small_budget_compiles_one_module_at_a_time` in crates/sandbox/src/places.rs.
- **Cost:** A small kernel with many modules starts more slowly.
