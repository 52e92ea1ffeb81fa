# The only voter among copies believed a log that had lost its end
- **Found by:** reading the fix in log-that-lost-its-end.md, and then a seeded test.
- **How it showed:** A kernel on its way from one copy to three lost power, and the end of its log. It went on without what it had confirmed.
- **Cause:** The count of entries was synced only by a store with no ballot. The first of three has one, and confirms alone
  until the others are filled, as does a restored backup.
- **Fix:** A voter syncs the count while there are fewer than three.
- **Test:** `the_only_voter_does_not_believe_a_log_that_has_lost_its_end` in crates/copies/tests/copies/repairing.rs.
- **Cost:** Two syncs for each group until three copies vote, also while one is being replaced.
