# An escrow that had no name in its backup took a second one
- **Found by:** the independent test of money (case money/431).
- **How it showed:** After the restore of a backup from between deployment and `never_restored`, that call was accepted again.
  No `unreconciled` was raised, and a repeated ID was paid twice.
- **Cause:** `never_restored` drew the name, and took the present history for the escrow's first.
- **Fix:** Both are fixed at deployment, and `never_restored` only puts the name to use. After a restore the escrow has the same
  name, and counts as restored.
- **Test:** `an_escrow_that_had_no_name_in_its_backup_comes_to_the_same_one_and_counts_as_restored` in
  vats/settlement/tests/settlement/closed.rs.
- **Cost:** An escrow whose store is moved before it has a name needs `reconciled` too.
