# A moved ledger refunded payments, and neither it nor a moved escrow said so
- **Found by:** the review of this version's fixes, and the independent test of money (cases money/47 and money/147).
- **How it showed:** After a move of the store every payment was refunded until `reopen`, or refused until `connect`, while
  `check` said OK.
- **Cause:** No vat runs at a start, so an alarm waited for the first leg or `connect`. The escrow took a closed ledger's
  refusal for any other.
- **Fix:** A vat can set an alarm that the kernel raises when it starts on a backup or a copied store. A settlement that
  meets a closed ledger frees its other holds, and is refused with its ID unused. The ledger must stay closed: a copy of a
  store is the same whether or not the original ran on afterwards, and revoked a mandate that no peer held.
- **Test:** `each_move_raises_the_vats_alarms_at_once_and_a_restart_raises_none` and
  `a_payment_that_meets_a_closed_ledger_is_not_refunded_and_can_be_repeated` in
  vats/settlement/tests/settlement/closed.rs.
- **Cost:** A move still needs `reopen`, and clients must repeat what it refused. An escrow of 0.4 still refunds, and so does
  one that cannot reach another of the legs' ledgers within the timeout. The SDK has `Alarm::raise_on_restore`.
