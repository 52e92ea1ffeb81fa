# Beside modules of 0.4, a repeat paid twice, or half of an exchange passed for the whole
- **Found by:** reviews of the steps after a restore.
- **How it showed:** A ledger of 0.4 took a lost escrow's ID from a replacement with a new name. A restored arbiter paid again a deal that 0.4 had opened. Half of an exchange
  was called committed while the other half's ledger had not been connected.
- **Cause:** That ledger calls no roll, that arbiter's IDs are random, and that escrow's lines state no count. What they did not keep cannot be had, so each case is refused.
- **Fix:** Until `never_restored`, a new escrow refuses to connect such a ledger, and sends its reserves a tenth argument, which it refuses. An arbiter that is upgraded where state may
  have been lost, or inherits an upgraded one's key, opens nothing until its operator has listed the old deals. Lines with no count pass for the whole only after `reconciled`.
- **Test:** vats/settlement/tests/settlement/left_by_0_4.rs.
- **Cost:** One call for a new escrow beside old ledgers. The arbiter has `exclude` and an alarm. A repeat of uncounted lines gets an error for longer. The operator's word is believed:
  a ledger that was left out of step 1 is unknown to every vat. So is a replacement if both it and the ledger run modules of 0.4.
