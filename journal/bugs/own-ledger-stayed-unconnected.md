# After a restore, `apply` and `check` gave the all-clear while the escrow refused its own ledger
- **Found by:** the independent test of the operator's tools (case operator/505).
- **How it showed:** `apply` connected only the ledgers whose mandates had broken. After `reconciled` no alarm was left, and every leg at the escrow's own kernel was refused.
- **Cause:** Only `connect` noted that a mandate works in the new history.
- **Fix:** So does an answer to the greeting that `reconciled` sends.
- **Test:** `once_an_escrow_is_reconciled_its_tellers_work_wherever_their_mandates_do` in vats/settlement/tests/settlement/closed.rs.
- **Cost:** None.
