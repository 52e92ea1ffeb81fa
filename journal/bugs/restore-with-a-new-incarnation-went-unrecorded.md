# A restore that a new incarnation followed was not in the record of actions
- **Found by:** running case operator/10 with the manual's present steps (row 4.3).
- **How it showed:** After `restore` and `incarnation new`, the record named the incarnation and not the restore.
- **Cause:** The kernel wrote the line, and it is told of a backup only when it is to carry on the same incarnation.
- **Fix:** The node writes the line whenever the store is a backup or a copy.
- **Test:** `a_restore_is_recorded_though_a_new_incarnation_follows` in crates/cli/tests/commands/operators.rs.
- **Cost:** None.
