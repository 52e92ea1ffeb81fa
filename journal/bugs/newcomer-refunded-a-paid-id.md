# A replacement under a new name called a paid ID refunded
- **Found by:** a review of the escrow's fixes.
- **How it showed:** Its direct legs timed out, or were refused unread, so no ledger had the chance to say that a lost escrow had paid the ID. Also, one direct leg got its name past the roll call of `connect`.
- **Cause:** An escrow that had forgotten nothing trusted its own record. `greet` asked nobody for a name that it knew, even a stranger's.
- **Fix:** Until `never_restored`, a new escrow asks each directly named ledger whether it misses an earlier one. It refunds only if one of the legs' ledgers has said no, or has read
  the settlement. `greet` calls the roll for a stranger. Doubting every unread settlement was simpler, but an escrow that is cut off would then refund nothing on time.
- **Test:** `a_paid_id_that_no_ledger_has_read_is_not_refunded_by_a_newcomer` and the two after it, in vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** The ledger has `misses_no_escrow`. Such an escrow makes one look-up for each direct leg, and keeps a row for each ledger. Its first settlement waits, or gets an error, if no ledger answers.
