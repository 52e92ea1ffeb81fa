# An escrow called lost holds funded, and committed on them
- **Found by:** the independent test of money (cases money/01 and money/02; row 1.10).
- **How it showed:** After a ledger's restore a deal stayed `funded`, its money was spent again, and its commit made money.
  After the escrow's own restore the deal was not listed until its `when` settled.
- **Cause:** A fulfilled reserve was taken for a live hold, and the call slept on the `when` alone.
- **Fix:** A waiting settlement watches its holds, is woken by the first `connect` after a restore, and is `funded` only in
  the history that made them. A watch may fire late, so `connect`, now the manual's first step, is also a barrier: a
  settlement that was open at one checks its holds before it commits.
- **Test:** `a_settlement_whose_hold_is_lost_is_refunded_at_once` and
  `a_restored_escrow_calls_nothing_funded_and_lists_it_without_waiting_for_the_condition` in
  vats/settlement/tests/settlement/waiting.rs;
  `a_settlement_does_not_commit_on_a_hold_that_was_lost_while_it_waited_for_another` in
  vats/settlement/tests/settlement/lost_disks.rs.
- **Cost:** A settlement with a `when` has a row, a promise, and a watcher for each leg. One that is open at a `connect`
  takes one more round trip, or 1 s if a ledger is cut off.
