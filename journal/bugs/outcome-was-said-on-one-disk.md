# An outcome was said while only one disk had it
- **Found by:** the independent test of admitted limits (admitted/02, 03 and 09).
- **How it showed:** With the escrow beside the payer's ledger, one lost disk undid a `"decided"` commit, or let a refunded ID be paid. A restored
  escrow also committed a `"decided"` try long after its timeout.
- **Cause:** An early commit rested on holds, and a refund on the payers' ledgers, wherever those were. A credit beside the escrow could also be spent
  before any other kernel had its commit; the model showed that.
- **Fix:** Both outcomes wait for a ledger at another kernel, and so does such a credit. Only tries that 0.6 began are committed for their holds. A
  revoked mandate stores no refund, so it now refuses one.
- **Cost:** `"decided"` takes a round trip more. While the only other ledger is cut off, a refund stays pending, though its money is freed, and a
  credit beside the escrow waits. If that ledger has revoked the mandate, the answer is the error `not_allowed`. No commit gains a message.
- **Test:** `an_outcome_stands_though_the_link_is_cut_at_any_step_and_the_disk_is_then_lost` and the three after it in
  vats/settlement/tests/settlement/beside.rs, which failed before the fix. The model fails without `DecidedIsSaidElsewhere`,
  `RefundIsKeptElsewhere` or `CreditBesideCommitsLast`.
- **Tried first:** A payee's full disk dropped the try, which the storms of lab/witness refused. It is refunded, once there is room.
