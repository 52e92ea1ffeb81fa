# A removed member's key returned with a card that did not list it
- **Found by:** the independent test of the operator's tools.
- **How it showed:** A key that copy 2 had added was in force again after an edit at copy 1 removed its member, and a new card added it.
- **Cause:** The edit barred only the keys that its own file listed.
- **Fix:** A member that leaves or returns loses every key that the change does not list.
- **Cost:** None.
- **Test:** `a_member_that_was_removed_from_an_old_file_returns_with_only_the_keys_of_its_card` in crates/node/src/roster/amendments.rs. It was not run without the fix.
