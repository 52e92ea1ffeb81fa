# Direct legs committed on a hold that a restore had lost
- **Found by:** a review of the escrow's fixes (case money/55).
- **How it showed:** The payer's ledger was restored and reopened while the payee's was down. The later commit made money.
- **Cause:** Only `connect` made a settlement check its holds, and direct legs need none.
- **Fix:** Direct legs that have waited for a second check too. That finds the holds which the escrow's kernel knows to be
  broken. For the rest, the manual's first step now connects such ledgers as well.
- **Test:** `direct_legs_do_not_commit_on_a_lost_hold_though_nothing_was_connected` in
  examples/settlement/tests/settlement/lost_disks.rs.
- **Cost:** One more round trip for direct legs that have waited, or 1 s if a ledger is cut off.
