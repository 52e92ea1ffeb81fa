# One moved store and a failover made three sound copies start as on a backup
- **Found by:** the independent check of clients' records (case clients/322).
- **How it showed:** The ledger closed, and settlements were refused until the steps for a restore were done. Nothing was lost.
- **Cause:** A copied store that had heard from no one said in its first report that it knew of no original. A leader that was
  elected before its next report believed that.
- **Fix:** It says so only once it has finished listening, which is before it votes.
- **Test:** `one_copied_store_is_no_backup_for_a_leader_that_is_elected_as_it_starts` in crates/copies/tests/copies/rejoining.rs.
- **Cost:** None.
