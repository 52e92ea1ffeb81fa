# `resolve` took the refund of a paid settlement whose ledger it could not name or ask
- **Found by:** a review of the escrow's fixes (cases money/50 and money/54).
- **How it showed:** After a restore, paid direct legs could only be released, and with a ledger of 0.4 a wrong release was
  taken.
- **Cause:** A leg with no connected name matched nothing, so its own entry passed for another try's. A ledger with no
  `recall` did not count as silent.
- **Fix:** Such a leg is looked for at every connected ledger. A ledger that is too old is silent, and so is the lack of
  any.
- **Test:** `a_ruling_on_direct_legs_goes_by_what_the_connected_ledgers_have` in
  vats/settlement/tests/settlement/lost_disks.rs; `no_ruling_is_taken_while_a_ledger_is_too_old_to_say_what_it_has` in
  vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** Ledgers must be upgraded and connected before such a ruling.
