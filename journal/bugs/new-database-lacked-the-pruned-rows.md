# `missing.py` listed whole settlements for ever once a database was begun after a prune
- **Found by:** a review of the steps after a restore (case money/241).
- **How it showed:** Step 5 could not end, though nothing was lost.
- **Cause:** The manual has a new database begun after a disk's rollback. That lacks the pruned rows, whose other legs are in
  the other ledgers' databases. With the old database given too, the rows that both have count twice.
- **Fix:** `missing.py` refuses a database that lacks rows, and two of one ledger, where a half that counted twice could also pass for
  the whole. The manual has the command that copies the rows.
- **Test:** `the_back_office_page_works_as_typed_and_prints_what_it_shows` in crates/cli/tests/commands/docs.rs.
- **Cost:** None.
