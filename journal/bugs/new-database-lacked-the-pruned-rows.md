# `missing.py` listed whole settlements for ever once a database was begun after a prune
- **Found by:** a review of the steps after a restore (case money/241).
- **How it showed:** Step 5 could not end, though nothing was lost.
- **Cause:** The manual has a new database begun after a disk's rollback. That lacks the pruned rows, whose other legs are in
  the other ledgers' databases. With the old database given too, the rows that both have count twice.
- **Fix:** The manual has the pruned rows copied over, and asks for one database of each ledger, with every row.
- **Test:** None in the project.
- **Cost:** None.
