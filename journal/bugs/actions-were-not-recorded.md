# The record of admin actions lacked a restore, and all that was done away from a running leader
- **Found by:** the independent test of the operator's tools (case operator/10; row 4.3).
- **How it showed:** `force-join`, `hand-over`, `restore`, a follower's `key switch` and roster changes at a stopped kernel left
  no line.
- **Cause:** An action was handed to the kernel in the same process, and dropped if that ran none. A start on a backup recorded
  nothing.
- **Fix:** What is done to one copy travels with the roster's amendments, which every copy saves and the leader logs. The leader
  records whatever its row lacks, in the record that changes the row, so each action is recorded once. At a boot it does the same
  for changes to the roster, and records a start on a backup or a copy. Pinning or revoking a URL is its holder's request, and no
  admin action.
- **Test:** `what_is_done_to_a_stopped_kernel_is_recorded_once_at_its_next_start` in crates/cli/tests/commands/operators.rs;
  `with_one_copy_dead_a_restarted_one_waits_for_the_operator` and `three_copies_rotate_their_key_one_after_another_under_load` in
  copies.rs beside it.
- **Cost:** Two optional fields in roster.history. Only the last 100 such actions are kept until a leader hears of them.
