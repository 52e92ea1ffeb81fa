# A deal with direct legs that 0.4 began committed on a lost hold
- **Found by:** the independent test of the operator's tools (case money/504).
- **How it showed:** After the upgrade, the payer's kernel was cut off and restored. The `when` was fulfilled, and the payee alone was paid.
- **Cause:** A call that was taken over had no note that its legs were direct, so a second of silence counted as a standing hold.
- **Fix:** The takeover reads that from the record.
- **Test:** `a_deal_with_direct_legs_that_is_taken_over_needs_every_ledgers_word_to_commit` in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** As for any direct legs, such a deal is refunded if a ledger stays cut off past its timeout.
