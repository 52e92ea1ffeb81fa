# A ledger module of 0.4 that this release deployed raised no alarm after a move
- **Found by:** the independent test of the operator's tools (case operator/410).
- **How it showed:** The moved ledger declined every leg, and `check` said OK.
- **Cause:** The kernel judged code by the release that had installed it.
- **Fix:** A module of this SDK has an export that says so. One that lacks it, and imports `incarnation`, gets the kernel's alarm in each later history.
  Code that does not import it cannot have been stopped by a restore.
- **Test:** `a_move_is_an_alarm_for_a_module_of_the_last_version_whichever_release_installed_it` in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** One export, which 0.4.0 ignores.
