# A withdrawal was not recorded with one copy, and lost to changes that had not seen it

- **Found by:** the independent test of leads (cases leads/24, leads/25; row 1.14).
- **How it showed:** An old file admitted the key again. One that was withdrawn at a prepared copy stayed in force at all three.
- **Cause:** Only a kernel with copies kept a history, `copies prepare` did not pass it on, and the higher version won a merge.
- **Fix:** Every kernel keeps the history, and a new copy gets it. Each withdrawal has a random mark, and only an admission that lists every mark lets the key back in. A first version also ignored an earlier text of an only copy's file, so undoing an edit left its key in force (case copies/49); such a text is an edit again (`with_one_copy_an_edit_can_be_undone`). And a prepared copy's own address for a peer spread as a move (case operator/88; `a_prepared_copy_may_be_given_its_own_way_to_a_peer`).
- **Test:** `with_one_copy_a_withdrawn_key_returns_by_no_file_and_a_new_copy_knows_of_it` in crates/cli/tests/commands/roster.rs, and `a_withdrawal_wins_over_any_number_of_changes_that_have_not_seen_it_and_no_others` in crates/node/src/roster/amendments.rs.
- **Cost:** With one copy too, a file no longer brings back a withdrawn key. `roster.history` has two more fields, which 0.4.0 ignores.
