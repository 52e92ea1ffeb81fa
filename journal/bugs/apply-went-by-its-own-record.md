# `apply` judged a bank by its own record
- **Found by:** cases operator/02, operator/04 and user/12.
- **How it showed:** It said "Nothing to change" while a bank was disconnected. After a restore it readmitted an expelled bank unasked.
- **Cause:** At a hub it read only `members`, and at a bank it remembered where it had enlisted. Its record goes back in a restore, while the hub comes forward by its log.
- **Fix:** It asks the hub's `admissions` and the escrow's `disconnected`, and a bank enlists at each hub every time. It undoes an expulsion unasked only if it made that itself, in this incarnation.
- **Test:** `crates/cli/tests/commands/hubs/edits.rs`.
- **Cost:** At a bank, `apply` waits 5 s for a hub that is away, and fails if that is its own.
