# A ledger called a running escrow lost
- **Found by:** the independent test of the money fixes (case money/583).
- **How it showed:** One escrow had only connected. After the restore of a second, a third was refused, and told to replace the first.
- **Cause:** The ledger kept a greeting's witness only once it had lost an escrow, and from then on counted one with no witness as absent.
- **Fix:** It always keeps the witness, and asks it only once it has lost an escrow.
- **Test:** `an_escrow_that_has_only_connected_is_not_missing_once_another_has_been_restored` in vats/settlement/tests/settlement/newcomers.rs.
- **Cost:** A row for each escrow. One that connected only to a ledger of 0.4 has none until it connects again.
