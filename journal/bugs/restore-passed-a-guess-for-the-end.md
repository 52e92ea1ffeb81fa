# An archive with no note of its end was taken for whole
- **Found by:** an expected failure, and a reading of every known loss.
- **How it showed:** With the kernel's directory lost, `archive verify` passed an archive whose newest objects had gone, and `restore` took an old point as the latest.
- **Cause:** "No evidence of a loss" and "evidence of no loss" were one `None`.
- **Fix:** The end is whole, lost or unknown. Unknown fails `verify`, and `restore` needs `--at`. Of the same kind: `restore` now says if this copy last saw a lag of over 2 s, and if a change of leader, a pause or 0.6 may have dated work after `--at`.
- **What is left:** Work is still confirmed while the rows are sent again, and is lost with the store.
- **Test:** `with_no_note_of_its_end_an_archive_is_not_taken_for_whole_and_is_restored_only_to_a_stated_time` in crates/archive/src/tests/faults.rs, which was the expected failure.
