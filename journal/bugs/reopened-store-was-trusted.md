# A volume that came back as an old image under a running process was trusted
- **Found by:** the independent test of the copies (case copies/01; row 1.6).
- **How it showed:** The copy at once elected one that lacked a confirmed write, and the write was lost.
- **Cause:** After an I/O error the store was opened again by its path, and taken for the same one. A single copy did
  the same.
- **Fix:** A copy remembers its ballot and its last synced entry, and rejoins as after a start unless the store has
  both. A single copy refuses a store that lacks what it had synced, and marks it as a copy for its next start. Each
  opening takes the directory's lock again if the directory is another.
- **Test:** `a_volume_that_comes_back_as_an_old_image_under_a_running_copy_elects_no_one` in
  crates/copies/tests/copies/histories.rs; `no_volume_that_is_replaced_under_a_running_copy_loses_a_confirmed_record` in
  random.rs beside it; `a_volume_that_comes_back_as_an_old_image_is_refused_and_then_known_for_a_copy` in
  crates/store/tests/store/solo.rs.
- **Cost:** None.
