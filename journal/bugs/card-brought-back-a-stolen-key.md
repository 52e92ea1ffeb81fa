# A member's next card brought back its stolen key
- **Found by:** the independent test of the operator's tools (case operator/347).
- **How it showed:** A key was withdrawn as stolen. Its member's next card listed it beside the new one, and `member add` put
  both in force without a word. `key prepare` did the same for a next key that had been withdrawn.
- **Cause:** Every command that saved the roster was allowed to admit a withdrawn key.
- **Fix:** Only `member set` is. `member add` leaves such a key out and says so, as `apply` does, and `key prepare` refuses.
- **Test:** `a_withdrawn_key_returns_by_no_card_and_only_by_add_key` and `a_withdrawn_next_key_is_not_prepared_again` in
  crates/cli/tests/commands/roster.rs.
- **Cost:** A key that an old card withdrew by mistake needs `--add-key`.
