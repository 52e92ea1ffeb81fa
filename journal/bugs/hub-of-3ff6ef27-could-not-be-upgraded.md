# A hub of 3ff6ef27 could not be upgraded, nor pay for a later bank
- **Found by:** an independent test.
- **Cause:** A stored round and three methods had changed their types under the same names.
- **Fix:** The new round is another object type, and the old one hands its open lists over. The methods have new names, so a neighbour of 3ff6ef27 falls back on single calls. A letter is sent again without its third argument if the bank refuses that.
- **Test:** `fixtures::hubs` among the commands' tests.
- **Cost:** While releases are mixed, aliases are looked up one by one. So are an upgraded bank's transfers, until its hub is upgraded.
