# A restored ledger of 0.4 took direct legs until it was upgraded
- **Found by:** the independent test of the operator's tools (case money/510).
- **How it showed:** A backup with 0.4's modules was restored, and a client called before `vat upgrade`. Money that a lost leg had spent was spent again, and a paid ID was "refunded".
- **Cause:** 0.4's ledger closes only to mandates, and 0.3's not at all. Their code cannot be changed, and a vat cannot be upgraded before its kernel serves.
- **Fix:** A new incarnation parks each vat whose module is from before 0.5, until its `vat upgrade`. Its tasks wait in order, and only clients' new calls are refused.
  A move or a confirmed backup stops nothing, since no peer saw what it may lack. A module now counts as old even if it never reads the mark of the history, as 0.3's ledger does not.
- **Tried and undone:** Refusing every new call that would change such a vat. That broke off its begun calls, whose sends to itself were refused, and made 0.4's ledger spin
  (cases operator/600 and 601).
- **Test:** vats/settlement/tests/settlement/stopped.rs.
- **Cost:** The kernel cannot tell which old vats need this, so each needs a `vat upgrade`, if only to the module that it has. Until then it answers no reads,
  and what waits on it can pass the 60 s, which is a known issue. Running those calls could spend money twice, and rejecting them would leave them half done.
  An operator who keeps an old ledger's module, against the alarm's advice, has the old fault.
