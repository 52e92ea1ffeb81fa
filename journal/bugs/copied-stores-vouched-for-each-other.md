# Copied stores served without their peers' word
- **Found by:** the independent test of earlier leads (case leads/01; row 1.6), and a test of the first fix (copies/48).
- **How it showed:** Old file copies answered with old data, and took writes, while the peer that knew better was down.
- **Cause:** A follower stopped counting as a copy at any record that it synced, even an old one, and then vouched for
  the others. So did an empty store that was filled from them, and a true store that had lagged.
- **Fix:** The mark stays until a leader's kernel has committed its boot, and an empty store that is filled beside a
  marked one is marked too. A kernel is told that it starts on a backup if two voters are marked, or all that there are.
  The first fix let any unmarked copy vouch, which is wrong for one that lagged.
- **Test:** `copied_files_stay_suspect_until_a_kernel_that_was_told_so_has_written`,
  `a_copy_that_may_be_behind_does_not_vouch_for_two_whose_files_were_put_back` and
  `stores_that_are_moved_one_at_a_time_are_no_backup` in crates/copies/tests/copies/histories.rs.
- **Cost:** Copying two of the three stores at once counts as a restore.
