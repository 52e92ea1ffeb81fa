# The surviving half of an exchange with direct legs passed for the whole
- **Found by:** a review of the steps after a restore.
- **How it showed:** The escrow and one currency's ledger were restored. A repeat with only the other currency's legs was called
  committed, and `missing.py` then listed nothing.
- **Cause:** Direct legs stated no count, since their ledger may be of 0.4, which refuses one in a reserve.
- **Fix:** With more than two legs, the count follows each reserve as a call to its hold. A ledger of 0.4 refuses only that call.
- **Test:** `the_surviving_half_of_an_exchange_with_direct_legs_does_not_pass_for_the_whole` in
  vats/settlement/tests/settlement/repeats.rs.
- **Cost:** One more call and answer for each leg of such a settlement. Pairs and tellers are as before.
