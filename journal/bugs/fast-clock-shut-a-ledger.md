# Two seconds of a fast clock shut a ledger for a day
- **Found by:** case clients/06.
- **How it showed:** Every payment with details to or from that bank was declined, through restarts and restores.
- **Cause:** To call one offer off, the bank had the ledger pass every deadline up to its clock's time, for good.
- **Fix:** The ledger bars that ID with that deadline, and nothing else. See [the decision](../deadlines-are-barred-by-name.md).
- **Test:** The three tests of bars and clocks in vats/settlement/tests/settlement/ledger_rules.rs.
- **Cost:** A row, and a part of an act, for each payment that is called off, until `prune`. Two look-ups for each reserve with details. Two new acts in the log.
