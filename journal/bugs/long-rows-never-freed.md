# Deleted rows of a few kilobytes under random keys were never freed
- **Found by:** the independent test of storage (case storage/04; row 3.2).
- **How it showed:** with 76 MiB of live rows, `rows` grew by every byte ever added.
- **Cause:** a tombstone weighed 512 bytes whatever it hid, so the runs never outweighed the tree, and were never merged
  into it.
- **Fix:** a tombstone weighs twice the row that it hides. A sample is read at once, and stands for the rest. That covers
  values outside the leaves too.
- **Test:** `the_space_of_long_rows_under_random_keys_is_used_again` in crates/store/tests/store/runs.rs.
- **Cost:** Up to 128 reads for each piece of a run that has deletes, and more merges where long rows are deleted.
