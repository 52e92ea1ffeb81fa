# A running copy whose `store` directory was removed stayed down
- **Found by:** reading the fix in removed-files-stayed-sound.md, and then a test.
- **How it showed:** Each opening failed with "No such file or directory" until the process was restarted.
- **Cause:** Only a process's start made the directory.
- **Fix:** Each opening does. At first it made the parents too, so a copy that had lost its key passed for sound (case copies/163).
- **Test:** `a_directory_that_was_removed_under_its_process_is_made_again` in crates/store/tests/store/solo.rs.
- **Cost:** None.
