# A statement's cursor skipped a line after a restore
- **Found by:** reading the fix to the order of statements.
- **How it showed:** Three escrows gave their books back in another order. The middle line kept its number and time, so its cursor was taken: one line came twice, and one never.
- **Cause:** A bank's cursor named only its own line.
- **Fix:** It also names the history that added the line, and is otherwise `bad_cursor`.
- **Cost:** A cursor from after the backup is refused even if the lines came back alike.
- **Test:** `a_statements_cursor_skips_no_line_if_a_restore_reorders_those_around_its_own`, which failed before the fix.
