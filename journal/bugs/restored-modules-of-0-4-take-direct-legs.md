# A restored ledger of 0.4 takes direct legs until it is upgraded (open)
- **Found by:** the independent test of the operator's tools (case money/510).
- **How it showed:** A backup with 0.4's modules was restored, and a client called before `vat upgrade`. Money that a lost leg had spent was spent again, and a paid ID was "refunded".
- **Cause:** 0.4's ledger closes only to mandates, and 0.3's not at all. Their code cannot be changed.
- **Not fixed:** The kernel could park every vat that has `restored_on_old_code` until its `vat upgrade`. It cannot tell which old vats need that: 0.3's ledger does not even
  read the mark of the history. So after any move, every deployed module of an earlier release would stop, with its promises open past their 60 s. That was not built.
  The manual says to keep clients away until the upgrade.
- **Tried and undone:** In a new incarnation, refusing such a vat every new call that would change anything. The independent test of that fix
  (cases operator/600 and 601) showed that it broke off the begun calls of every old vat, whose sends to itself were refused, and that 0.4's ledger then spun.
  A queued call does not say which vat sent it. Left to try: in a new incarnation only, run none of the vat's tasks until its upgrade.
- **Test:** `known_issue_a_restored_ledger_of_0_4_takes_direct_legs_until_it_is_upgraded` in examples/settlement/tests/settlement/upgrade.rs.
