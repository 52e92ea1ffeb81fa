# Empty copies never voted after the restore that their alarm asked for
- **Found by:** the independent test of the operator's tools (case operator/16; row 1.7).
- **How it showed:** The kernel confirmed on one disk, and stopped at its next restart.
- **Cause:** They kept a position of the old history as the least that they must reach.
- **Fix:** What was heard counts only within its lineage. `check` is critical while one copy alone votes.
- **Test:** `two_empty_copies_that_have_heard_the_old_history_vote_once_the_third_is_restored` in
  crates/copies/tests/copies/histories.rs; `check_is_critical_while_only_one_copy_votes` in
  crates/cli/tests/commands/lives.rs.
- **Cost:** None.
