# A restored ledger reopened without an escrow that it had forgotten

- **How it showed:** An escrow first connected after the ledger's backup, and paid an ID. After a restore, `reopen` succeeded without it, and another escrow paid that ID again.
- **Cause:** The ledger's only list of its escrows was in the store that it had lost.
- **Fix:** A connection takes no try until the ledger's directory has it, and a restored ledger waits for each one there. With no directory to vouch for it, it
  waits for its operator, and says what that one must check. See [recovery](../recovery.md).
- **Test:** `a_ledger_waits_for_an_escrow_that_first_connected_after_its_backup`
