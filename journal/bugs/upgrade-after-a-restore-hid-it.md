# An upgrade after a restore passed over what the restore required
- **Found by:** the independent test of the operator's tools (cases money/507, 508 and 511).
- **How it showed:** A restored ledger of 0.3 was open once upgraded, and money was spent twice; its escrow raised no alarm. One of 0.4 that was upgraded after its
  `connect` reopened without `reconciled`. A hold beside its escrow, which 0.4's code had put in doubt, was never listed and blocked `adjust`.
- **Cause:** The new code took the absence of a note, which earlier code never kept, for an all-clear.
- **Fix:** A vat of 0.3 counts as restored if its kernel ever was. A closed ledger that comes from earlier code waits for each escrow to greet it again. `connect`
  tells the holds of every leg that has no decision. Step 1 of the manual upgrades the ledgers too.
- **Test:** `vats_of_0_3_that_are_upgraded_after_a_restore_count_as_restored` and the two after it in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** At a kernel that was ever moved, the upgrade from 0.3 needs `reopen`, and `never_restored` or `reconciled`.
