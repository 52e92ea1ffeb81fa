# A stale hold at the escrow's own ledger blocked the recovery
- **Found by:** the independent test of the operator's tools (case money/342).
- **How it showed:** The hold had been refunded and its money spent again. No step released it, so `adjust` was short of funds.
- **Cause:** A ledger listed only holds whose witness had broken, and none breaks if the two are restored together.
- **Fix:** An escrow that lists a leg with no decision tells its hold, and a closed ledger then lists it.
- **Test:** `a_ledger_that_is_restored_with_its_escrow_lists_the_hold_that_is_in_the_way_of_a_lost_leg` in
  vats/settlement/tests/settlement/waiting.rs.
- **Cost:** One call for each such leg. A hold has the method `doubt`.
