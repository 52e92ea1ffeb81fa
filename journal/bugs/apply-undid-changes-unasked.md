# `apply` undid changes that were made by hand, unasked
- **Found by:** the independent test of the operator's tools (operator/02, 06, 12, and a later find).
- **How it showed:** It reopened a ledger's credit, widened a mandate, connected a ledger, let a removed member in and swapped a live copy for a dead one.
- **Cause:** It compared only the file with what ran, which cannot tell an edit of the file from a change by hand.
- **Fix:** It keeps what it last set: each call and setting in the store, and the roster's and config's values in `applied.toml`. It asks whenever what runs differs from both. It always asks before it drops a copy or `client_tls`, or lets a removed member back in. With no record of a call it asks about any difference; with no `applied.toml` it cannot tell who set an address.
- **Cost:** More questions, and a file in the directory.
- **Test:** `an_edit_of_the_file_undoes_no_change_by_hand_unasked`, `what_was_closed_to_payments_by_name_by_hand_is_not_reopened_unasked`, `a_change_by_hand_to_the_roster_is_undone_only_once_the_operator_agrees`, `a_copy_is_dropped_only_once_the_operator_agrees` in crates/cli/tests/commands/by_hand.rs. Seen to fail on the program without the fix.
