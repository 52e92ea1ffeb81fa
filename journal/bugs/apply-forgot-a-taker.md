# After a restore, `apply` succeeded while a dropped taker still debited
- **Found by:** the independent test of operators' tools.
- **How it showed:** The taker had been added after the backup, and left the file before the next `apply`.
- **Cause:** The list of takers went back with the store, and the review compared only the names of mandates.
- **Fix:** A ledger lists its `escrows`. The review waits on each whose kernel the file does not give its mandate to.
- **Cost:** A mandate that was passed on by hand needs one `--keep` after a restore.
- **Test:** `after_a_restore_a_taker_that_only_a_forgotten_file_had_is_named` in crates/cli/tests/commands/by_hand.rs. It was seen to fail without the fix.
