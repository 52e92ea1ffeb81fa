# A moved ledger of 0.4 refunded every payment while `check` said OK
- **Found by:** the independent test of the operator's tools (case operator/343).
- **How it showed:** The program was upgraded and the ledger was not. After a move or restore of its store, every payment through a
  teller was refunded, and nothing raised an alarm.
- **Cause:** Every module sees the mark of the history change, but only new ones leave an alarm for that.
- **Fix:** In any history but its first, the kernel reports `restored_on_old_code` for each vat that an earlier release deployed
  and that still has that code. New code ends it for good, and an upgrade to the same module ends it for that history.
- **Test:** `a_stored_vat_is_an_alarm_after_each_move_until_its_operator_has_seen_to_it` in crates/cli/tests/commands/fixtures.rs.
- **Cost:** The kernel cannot tell which old vats mind a restore, so each needs that command. The old ledger still refunds until
  `reopen`.
