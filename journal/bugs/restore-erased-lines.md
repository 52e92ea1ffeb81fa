# A restore brought back money, but not the line that says who made it (open)
- **Found by:** the independent test of admitted faults (admitted/13).
- **How it showed:** `action verify` called the record whole.
- **Cause:** The record is only in the store, and a ledger redoes its acts from the directory.
- **Fix:** `verify` names each restore, and says what may be missing before it.
- **What is left:** The lines themselves. Three copies or an archive keep them. A vat could keep each author in its log, given host calls to read one and to write a line; that has not been tried. `known_issue_money_that_comes_back_after_a_restore_has_no_line_in_the_record` shows it.
- **Cost:** None.
- **Test:** `a_record_that_went_back_with_a_restore_is_not_called_whole` in crates/cli/tests/commands/record.rs. It was seen to fail without the fix.
