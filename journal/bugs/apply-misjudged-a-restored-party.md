# `apply` misjudged a restored ledger or escrow
- **Found by:** the independent tests of recovery, of suspicions and of admitted faults (recovery/13, suspicions/15, admitted/20).
- **How it showed:** It succeeded while a dropped mandate was in force, or the party was closed. It called a live mandate revoked.
- **Cause:** Its list goes back with the store, while a party comes forward by its log. A closed party with no directory was only a note.
- **Fix:** In each later incarnation it waits on every mandate, connection and setting that the file does not give, until they end or `--keep VAT`. It follows `successor_of` before it believes a revocation. Every closed party is waited for.
- **Cost:** What was given by hand needs one `--keep` after a restore, since nothing tells it from what a forgotten file gave.
- **Test:** `after_a_restore_what_a_forgotten_file_gave_is_named_and_what_it_renewed_is_taken` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix. So was `apply_says_that_a_restored_ledger_with_no_directory_is_closed`.
