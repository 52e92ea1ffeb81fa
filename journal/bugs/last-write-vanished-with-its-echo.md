# One copy forgot a confirmed write if its disk lost that one sync
- **Found by:** the test of admitted faults (admitted/32).
- **How it showed:** After power loss, a count of 6 was 5, and `check` was OK.
- **Cause:** The group and its echo shared a file and a sync, and the count in `state` was not synced.
- **Fix:** A copy that confirms alone syncs the count after every group, as 0.5 did. A loss that is confined to the log's file is then reported.
- **What cannot be fixed:** A disk that loses both syncs has exactly the bytes of one that crashed just before them, and that one must start. More syncs only move the line. Only another disk or a member can tell. The test after that one shows it.
- **Cost:** A second sync in each commit of a single copy. Three or four copies pay nothing.
- **Test:** `a_disk_that_loses_the_last_sync_of_the_log_and_then_its_power_is_reported` in crates/store/tests/store/echoes.rs, in place of `a_group_takes_one_sync`. It was seen to fail without the fix.
