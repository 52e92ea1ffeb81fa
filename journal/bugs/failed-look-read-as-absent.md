# A failed `stat` was read as "absent"
- **Found by:** the independent test of earlier leads (case leads/16; row 1.8).
- **How it showed:** A plain restart ended the incarnation, a request for one was dropped, or a sound store became a
  copy for good.
- **Cause:** `Path::exists` is false on any error, and the seal and the `incarnation` file were read the same way.
- **Fix:** Every error but `NotFound` is passed on, for the markers, the `incarnation` file, the next key and the seal.
- **Test:** `a_file_that_cannot_be_looked_at_is_not_taken_for_absent` in crates/cli/tests/commands/lives.rs;
  `a_seal_that_cannot_be_looked_at_is_not_taken_for_a_broken_one` in crates/store/tests/store/solo.rs.
- **Cost:** None.
