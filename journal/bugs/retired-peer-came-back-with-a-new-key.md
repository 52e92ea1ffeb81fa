# After a restore, a retired peer got back in with its next key
- **Found by:** the independent test of operators' tools (case operator/341).
- **How it showed:** A routine `apply` admitted the key, and connected the escrow to that peer again.
- **Cause:** Outside the store, a retirement only withdrew the keys that the peer had then.
- **Fix:** The retirement itself is among the changes that copies share, and such a member has no key in force. A command that would give it one is refused.
- **Test:** `a_retired_peer_stays_out_after_a_restore_though_the_file_gives_it_a_new_key` in crates/cli/tests/commands/reapply.rs, and
  `a_retired_peer_is_given_no_new_key_at_any_copy_by_a_command_or_a_file` in roster.rs there.
- **Cost:** A restore that keeps `roster.history` cannot undo a retirement, even with `--add-key`.
