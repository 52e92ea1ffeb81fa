# A restored ledger took legs before `reopen`
- **Found by:** the independent tests of the record and of recovery (cases record/15 and recovery/02; row 1.9).
- **How it showed:** After a restore with no new incarnation a revoked mandate paid again. By reading, legs that named the
  ledger's root were taken after any restore.
- **Cause:** The ledger closed only for a new incarnation, and only to mandates.
- **Fix:** It closes to every reserve whenever the mark of its history changes. The manual has revocations repeated first.
- **Test:** `a_restore_that_keeps_the_incarnation_closes_a_ledger_too` in
  vats/settlement/tests/settlement/lost_disks.rs.
- **Cost:** Every restore needs `reopen`.
