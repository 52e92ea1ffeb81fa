# A restore admitted a withdrawn key or a retired peer again

- **Found by:** the independent test of operators' tools and of recovery (cases operator/05, recovery/04; row 1.14).
- **How it showed:** The backup brought back a key that no file listed. A retired peer confirmed the backup and went on calling.
- **Cause:** A withdrawal was only in `roster.history`, which `backup` did not say to keep. A retirement was only in the store.
- **Fix:** After a restore, a key that only the backup knows of stays out until it is added again. A retirement withdraws the peer's keys in the history. `backup` names `roster.*`. The independent test of this fix broke it twice. Only `restore` raised the doubt, so an image of the store was believed (copies/40); now any boot of a copy does (`an_old_image_of_the_store_admits_no_key_that_the_file_lacks`). And a later command wrote the retirement to a file that other kernels shared (copies/44; `a_retirement_does_not_spread_through_a_shared_file`).
- **Test:** `a_restore_admits_no_key_that_was_withdrawn_or_retired_after_the_backup` in crates/cli/tests/commands/roster.rs.
- **Cost:** A restore with a `roster.toml` that is older than the backup, and no history, needs the newer keys added again.
