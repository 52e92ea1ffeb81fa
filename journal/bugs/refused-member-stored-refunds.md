# A refused member went on storing refunds
- **Found by:** reading (A3).
- **How it showed:** After `refuse`, each reserve of a member that had already connected left a row in the ledger.
- **Cause:** `refuse` empties a mandate's terms, and only a revoked mandate stored nothing.
- **Fix:** To a try, an empty mandate is as a revoked one. So the ledger is no longer that escrow's witness either.
- **Test:** `a_refused_member_has_no_refund_stored`, in `ledger_rules.rs`.
- **Cost:** That escrow needs another witness.
