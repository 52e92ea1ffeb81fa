# A ledger reopened though its escrow could not list what it had lost
- **Found by:** a review of the escrow's fixes (case money/93), and the independent test of money (case money/142).
- **How it showed:** With the check of the statements skipped, or with the escrow still on 0.4's module, the ledger reopened
  and money was made.
- **Cause:** `reopen` took the operator's word alone, and the manual did not say to upgrade the escrow.
- **Fix:** An escrow says at `connect` whether it may have forgotten legs, and takes that back at `reconciled`. `reopen` is
  refused until then, and for an escrow of 0.4, which does not say. That also replaces the probe for a ledger's version.
- **Test:** `a_ledger_does_not_reopen_until_an_escrow_that_has_ever_forgotten_is_reconciled` in
  vats/settlement/tests/settlement/closed.rs; `a_restored_ledger_does_not_reopen_for_an_escrow_of_the_last_version` in
  upgrade.rs.
- **Cost:** `greet` has a second argument, and there is a `force_reopen`. `reconciled` waits up to 10 s for a ledger that is
  cut off. An escrow that does not connect bars nothing, and `reconciled` is still the operator's word.
