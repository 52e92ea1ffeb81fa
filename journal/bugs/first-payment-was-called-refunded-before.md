# A first payment was told that its ID had been refunded before
- **Found by:** an independent test, operator/06.
- **How it showed:** A bank on its hub's kernel paid one that had revoked the hub's mandate. It got `refunded_before`, and the ID was used up.
- **Cause:** The payee's decline refunded the try, so the payer's ledger used up the key. But a refund beside the escrow is said only once the payee keeps it, and a revoked mandate stores nothing.
- **Fix:** Such a decline drops the try. The client gets the error `not_allowed`, and the ID stays unused.
- **Test:** `a_payee_that_has_revoked_its_mandate_uses_up_no_id_beside_the_escrow`.
- **Cost:** There, a credit outside the mandate is that error too, where it was a refund. A payment that its own ledger also declines still uses up its ID.
