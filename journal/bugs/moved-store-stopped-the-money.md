# After a move of the store, deals froze and a ledger declined payments with no alarm
- **Found by:** the review of this version's fixes (cases money/46 and money/47). The mark of a history caused both.
- **How it showed:** a funded deal that was released after its escrow's store had been moved was listed as in doubt. A moved
  ledger refunded every payment while `check` said OK, and the manual said that nothing breaks.
- **Cause:** vats now see every start on a copied store, and cannot tell a move from a backup that lacks what only clients saw.
- **Fix:** a funded settlement asks its holds, and carries on if all are open and a ledger on another kernel says so. A closed
  ledger raises `closed_ledger` at the first leg that it declines, or `connect`. The manual gives the steps for a move. Keeping
  the ledger open is not safe: it would bring back record/15, where a backup revives a revoked mandate.
- **Test:** `a_funded_settlement_carries_on_after_its_escrows_store_is_moved` in vats/settlement/tests/settlement/waiting.rs;
  `a_restore_that_keeps_the_incarnation_closes_a_ledger_too` in lost_disks.rs.
- **Cost:** a move still needs `connect`, `reconciled` and `reopen`, and settlements that were open and not funded are listed.
