# On a full disk, scattered deletes took the last space and freed none
- **Found by:** a test of the fix in scattered-free-pages-did-not-count.md, with rows of 100 bytes. It shows with any rows on a disk that is many times its reserve.
- **How it showed:** The disk stayed full after nine rows in ten were deleted, or a write failed before they were.
- **Cause:** Tombstones went into the tree only once they outweighed the table, and by then had taken the room for that merge. The merge also
  lengthened the file rather than use the pages that it had freed, until an eighth of the file was free.
- **Fix:** While space is low, a merge into the tree begins once it would free a quarter of what is left, or of the reserve's slack. Every draft then
  uses free pages first. A merge leaves alone what the kernel's unfinished work needs. What a merge would free is counted from the store's opening.
- **Test:** `that_is_so_for_very_short_rows_and_on_a_disk_that_is_many_times_its_reserve` in crates/store/tests/store/space.rs.
- **Cost:** On a full disk, up to a page is rewritten for each deleted row, and in scattered places.
