# Three copied stores served without their peers' word after a crash
- **Found by:** the independent test of earlier leads (case leads/01; row 1.6).
- **How it showed:** Old file copies answered with old data, and took writes, while the peer that knew better was down.
- **Cause:** A follower stopped counting as a copy at any record that it synced, even an old one, and then vouched for
  the others. So did an empty store that was filled from them.
- **Fix:** The mark stays until a kernel that was told of it has committed a record, or an unmarked copy shows the same
  lineage. An empty store that is filled from marked ones is marked too.
- **Test:** `copied_files_stay_suspect_until_a_kernel_that_was_told_so_has_written` in
  crates/copies/tests/copies/histories.rs.
- **Cost:** None.
