# `apply` waited for a mandate that nothing needed
- **Found by:** reading, once connections came to outlast restores.
- **How it showed:** After a ledger's kernel began a new incarnation, payments went on, but `apply` at each escrow's kernel exited with 3 until it was sent a new `.ref`.
- **Cause:** It imported every reference that the file gave it, and waited for any that had broken, whether or not anything was still to be made from it.
- **Fix:** It asks the vat, by `outlasts_METHOD`, whether what was made still works. That is only for a reference whose home has a later incarnation, so a revoked one is still waited for.
- **Test:** `a_connection_that_outlasts_its_peers_restore_needs_no_new_reference` in crates/cli/tests/commands/reapply.rs.
- **Cost:** One read for each such reference.
