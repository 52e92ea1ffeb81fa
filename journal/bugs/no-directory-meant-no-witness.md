# An escrow with no directory used no witness, though it had one
- **Found by:** reading the known issues for the parts that could be fixed.
- **How it showed:** A restore lost a payment within one kernel, while a connected ledger at another had been in reach.
- **Cause:** Such an escrow did without, since it has nothing to fall back on when that ledger is away.
- **Fix:** It asks the ledger, and does without only after a refusal or a second's silence. It stays closed after any restore, as before.
- **Not chosen:** To wait for the ledger would let one absent bank stop another. It [now does wait](silent-witness-was-done-without.md).
- **Test:** `an_escrow_with_no_directory_has_a_ledger_elsewhere_as_its_witness_and_waits_for_that`, which failed without the fix.
