# A peer that was retired under 0.4.0 got back in after a restore
- **Found by:** the independent test of the operator's tools (case operator/503).
- **How it showed:** After the upgrade, a backup from before the retirement was restored with the present `roster.*`, and the peer connected.
- **Cause:** Only this release's command wrote a retirement to `roster.history`.
- **Fix:** Each start copies those that the store has.
- **Test:** `a_retirement_that_only_the_store_has_outlasts_a_restore_once_the_kernel_has_started_on_it` in crates/cli/tests/commands/reapply.rs.
- **Cost:** None.
