# A vat that was restored from a backup of 0.6 refused a cursor of 0.7
- **Found by:** the witness's `upgrade`, once its followers read throughout.
- **How it showed:** "this cursor is not the `next` of a page", with no `resume`. Such an error ends a follower.
- **Cause:** A cursor had gained suffixes for its source and its filter, which 0.6 cannot parse.
- **Fix:** Both are written as branches that start after every row. A module of 0.6 reads those, and they never decide where histories part.
- **Cost:** A cursor is about 20 characters longer.
- **Test:** `a_ledger_on_a_backup_of_0_6_says_where_a_later_cursor_parts`, and that trade with one copy. Both failed before the fix.
