# A true repeat was told that its ID had other legs
- **Found by:** the drill of lost disks.
- **How it showed:** A restored escrow answered a repeat with "the ID was used for other ledgers, accounts or amounts". The error's data had the right status, and nothing moved. Version 0.7.0 does the same.
- **Cause:** The leg named a rebuilt ledger by its root, which was imported before the escrow's backup and connected after it. The escrow got the settlement back under the ledger's name, but no log has references. It took a ledger that it could not name for another one.
- **Fix:** Such a repeat is told that the escrow cannot tell, and what a new ID would be told of that leg. The data is still the status. A repeat by a teller gets the status itself.
- **What failed:** The first guess was that comparing legs by their keepers had done it, but the drill splits no ledger.
- **Test:** `a_repeat_by_a_root_that_a_restore_has_made_unknown_is_not_said_to_have_other_legs` in vats/settlement/tests/settlement/reconnecting.rs, which failed before the fix.
