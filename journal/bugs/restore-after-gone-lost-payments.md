# A restore from before `gone` undid payments to that ledger in silence
- **Found by:** the independent test of recovery (recovery/19).
- **How it showed:** The escrow opened by itself. A payer had its money back, and a confirmed commit was in doubt.
- **Cause:** The logged act had only a name, so its replay excused a report without knowing what that had.
- **Fix:** It has the ledger's last try and its first open one. A store that may lack any stays closed, for a newer backup or its operator's word. Commits
  before the first open one count as confirmed. `gone` is answered once it is recorded.
- **Cost:** An operator acts. The act reads at most 5,000 legs, so it may keep closed a store that lacks nothing.
- **Test:** `an_escrow_that_lacks_settlements_of_a_ledger_that_is_gone_waits_for_its_operator` in vats/settlement/tests/settlement/loose_ends.rs, which
  failed before the fix.
