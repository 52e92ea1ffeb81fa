# A ledger listed an escrow that it had given up
- **Found by:** an independent test, operator/04.
- **How it showed:** The hub came back. `apply` and `check` passed, and every payment was refused as if the ledger had been restored.
- **Cause:** `escrows` still had the connection, so `apply` did not enlist anew. The ledger gave one reason for every connection that it did not serve.
- **Fix:** It leaves that connection out, and names `gone` as the reason.
- **Test:** `an_escrow_that_was_given_up_is_not_listed_and_is_told_so`.
- **Cost:** None.
