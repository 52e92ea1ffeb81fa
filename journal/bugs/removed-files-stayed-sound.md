# A copy whose files had been removed stayed sound
- **Found by:** the independent test of earlier leads (case leads/17; row 1.7).
- **How it showed:** Writes were confirmed by the leader and by files that had no name.
- **Cause:** Nothing looked at the files again once they were open.
- **Fix:** One of three copies checks each second that every name still leads to its file, and otherwise opens what is
  there and rejoins. A single copy raises an alarm and serves on, since closing the files would destroy the only data.
- **Test:** `a_removed_file_fails_one_of_several_copies_and_is_reported_by_an_only_one` and
  `a_directory_that_was_emptied_under_its_process_is_locked_and_opened_afresh` in crates/store/tests/store/solo.rs.
- **Cost:** Two `stat` calls for each file, each second.
