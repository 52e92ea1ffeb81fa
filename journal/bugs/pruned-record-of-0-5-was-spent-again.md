# A ledger opened without a settlement of 0.5 that its escrow had pruned
- **Found by:** the independent test of suspicions (suspicions/01).
- **How it showed:** The payer spent the money again.
- **Cause:** Pruning noted only tries.
- **Fix:** An escrow keeps the last record that it has pruned at each ledger. A ledger that may lack records, and has no trace of that one, stays closed.
- **Cost:** One row for each ledger. What 0.6 pruned left no trace.
- **Test:** `a_ledger_stays_closed_only_if_it_lacks_what_its_escrow_has_pruned_of_0_5` in vats/settlement/tests/settlement/old_stores.rs, which failed
  before the fix.
