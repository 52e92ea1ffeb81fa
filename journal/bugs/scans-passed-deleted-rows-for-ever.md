# Asking an emptied map for its first entry read all its deleted rows, every time
- **Found by:** the independent test of storage (case storage/05; row 3.4).
- **How it showed:** each call held the kernel's thread for 120 ms, or took minutes with a cold cache, and it never wore
  off.
- **Cause:** the tombstones were never merged into the tree, and nothing counted what they cost a scan.
- **Fix:** a tombstone [weighs what it hides](long-rows-never-freed.md), which merges those of a table that is mostly
  dead. It also weighs again each time that a scan passes it, which merges the rest once scans have wasted as much as
  that costs. Until that merge, which a kernel that only reads begins within a minute, one scan is still as slow.
- **Test:** `deleted_rows_that_scans_keep_passing_are_merged_away_though_most_of_their_table_lives` in
  crates/store/tests/store/runs.rs.
- **Cost:** More merges where scans pass deleted rows.
