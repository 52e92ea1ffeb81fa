# Deleted rows were never freed while checkpoints left no gap
- **Found by:** case storage/04 on a busy machine, after the fix in long-rows-never-freed.md (row 3.2).
- **How it showed:** `rows` grew by every byte ever added: to 35 times the live rows in the test.
- **Cause:** A merge into the tree ran only when no checkpoint was waiting.
- **Fix:** Once a table's runs weigh twice what brings on that merge, merges go before checkpoints, in proportion to what each adds,
  until it is done. Ending that as soon as the weight fell let the file creep up with each round.
- **Test:** `the_space_of_deleted_rows_is_used_again_though_a_checkpoint_is_always_waiting` in crates/store/tests/store/runs.rs.
- **Cost:** A kernel that outruns its disk stalls sooner.
