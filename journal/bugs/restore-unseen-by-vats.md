# A revoked mandate paid again after a restore
- **Found by:** the check of clients' records against the promises (case record/15; row 1.9).
- **How it showed:** A backup was restored with no new incarnation. The ledger did not close, and a mandate that had been
  revoked since the backup paid.
- **Cause:** Vats could tell a restore only by the kernel's incarnation, which a restore that no peer contradicts keeps.
- **Fix:** `incarnation()` returns the mark of the history, a random number that the first record of every start on a backup,
  on a copied store or as a new incarnation replaces. A store from an earlier release goes by its incarnation until then, so
  an upgrade changes nothing. Modules that are already deployed see it too.
- **Test:** `the_mark_outlasts_restarts_and_is_new_after_every_restore` in crates/testkit/tests/sdk/histories.rs.
- **Cost:** Kernel rows are format 4. A ledger must be reopened after every restore, and after its store is copied to another
  machine.
