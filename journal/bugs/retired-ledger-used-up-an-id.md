# A payment to a ledger whose kernel was retired was refunded, and used up its ID
- **Found by:** the independent test of money (case money/742).
- **How it showed:** A payment came before the ledger's replacement was connected. It was refunded, and so was every repeat. No money was lost.
- **Cause:** The escrow ended a connection when its ledger lost state, but not when that one's kernel was retired.
- **Fix:** Either ends it, so the payment gets an error.
- **Test:** `a_payment_to_a_ledger_whose_kernel_is_retired_is_refused_and_leaves_its_id_unused` in vats/settlement/tests/settlement/closed.rs.
- **Cost:** None.
