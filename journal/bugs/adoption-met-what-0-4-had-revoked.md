# `apply --adopt` failed at a revoked reference, and admitted a withdrawn key
- **Found by:** the independent test of the operator's tools (cases operator/501 and 502).
- **How it showed:** It exited with 1 at a mandate that had been revoked under 0.4.0, and adopted none after it. It admitted a key that had been withdrawn
  under 0.4.0, if the file still listed it.
- **Cause:** 0.4.0 kept no record of either, and the command took the file for the truth.
- **Fix:** An unrecorded reference that no longer works is reported as a revoked one is, and the rest are made. With `--adopt`, a key that the roster lacks stops
  the command before it changes anything.
- **Test:** `what_was_revoked_or_withdrawn_with_no_record_is_not_adopted` in crates/cli/tests/commands/reapply.rs.
- **Cost:** A plain `apply` imports an unrecorded reference to try it. It still admits any key of the file that is not known to be withdrawn.
