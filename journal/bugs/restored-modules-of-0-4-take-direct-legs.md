# A restored ledger of 0.4 took direct legs until it was upgraded
- **Found by:** the independent test of the operator's tools (case money/510).
- **How it showed:** A backup with 0.4's modules was restored, and a client called before `vat upgrade`. Money that a lost leg had spent was spent again, and a paid ID was "refunded".
- **Cause:** 0.4's ledger closes only to mandates, and 0.3's not at all. Their code cannot be changed, and a vat cannot be upgraded before its kernel serves.
- **Fix:** In a new incarnation, a vat that has `restored_on_old_code` is refused every new call that would change anything, as `QueueFull`, until its
  `vat upgrade`. Reads are answered, and calls that have begun go on. A move or a confirmed backup stops nothing, since no peer saw what it may lack.
- **Test:** `a_restored_ledger_of_0_4_takes_no_leg_until_it_is_upgraded` in examples/settlement/tests/settlement/upgrade.rs.
- **Cost:** The kernel cannot tell which old vats need this. So after `incarnation new` each needs a `vat upgrade`, if only to the module that it has.
