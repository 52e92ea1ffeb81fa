# The manual's recovery missed legs and outcomes that were older than the backup
- **Found by:** the independent test of money (cases money/141 and money/145).
- **How it showed:** A backup that was taken during a recovery lacked legs from before its cursor. After pruning, the hold of
  a paid settlement was released. Both made money.
- **Cause:** The manual let the operator start from a cursor and drop what came before the oldest backup, and went by
  `outcomes` alone.
- **Fix:** It reads from the start, with the pruned rows from the back office's databases, which are kept. Step 3 goes by
  `status`, which outlasts pruning.
- **Test:** The two cases, with the new steps. No test of the project's follows these sentences.
- **Cost:** A recovery reads every outcome.
