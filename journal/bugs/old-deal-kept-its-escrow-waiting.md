# An old deal within one kernel kept its restored bank closed
- **Found by:** reading how a witness reports.
- **How it showed:** A fresh backup was refused as too old, if it had such a deal that was older than a settlement which any other ledger had pruned.
- **Cause:** Every ledger is asked whether it is that deal's witness. One that had pruned a later try could not tell.
- **Fix:** A witness keeps a deal's tags when it prunes the terms, and is asked for them by `facts`. A ledger of 0.6 is asked as before.
- **Cost:** Two short rows at a witness for each such deal, for ever.
- **Test:** `a_deal_that_is_older_than_what_its_witness_keeps_outlasts_a_restore`, which failed before the fix.
