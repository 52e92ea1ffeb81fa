# Dead rows raised the limit at which their merge became urgent
- **Found by:** case storage/04 on a very busy machine (row 3.2), and then a store with no gap between checkpoints.
- **How it showed:** `rows` had 390 to 426 MiB for 76 MiB of live rows, and 1,085 for 228.
- **Cause:** Rows of a kilobyte or more go straight into the tree, and only their tombstones into runs. Runs were urgent at twice the size of the tree,
  dead rows included. That size was taken anew as the merge into the tree began, which ended the urgency until the tree had doubled again.
- **Fix:** Runs are urgent at twice the tree's live rows, and stay so while a merge into it is due. The same store has 225 to 252 MiB, as it does with gaps.
- **Test:** `dead_rows_of_a_page_each_take_at_most_twice_the_live_ones_though_a_checkpoint_is_always_waiting` in crates/store/tests/store/runs.rs.
- **Cost:** A kernel that deletes long rows faster than its disk merges them stalls sooner. No more is written.
