# Direct legs committed on a hold that a restore had lost
- **Found by:** a review of the escrow's fixes (case money/55).
- **How it showed:** The payer's ledger was restored and reopened while the payee's was down. The later commit made money.
- **Cause:** Only `connect` made a settlement check its holds, and direct legs need none.
- **Fix:** Direct legs that have waited for a second check too, and commit only once every ledger has answered. Silence was
  first taken for a standing hold, which was wrong if the escrow's kernel had not heard of the restore (case money/94).
- **Test:** `direct_legs_do_not_commit_on_a_lost_hold_though_nothing_was_connected` and
  `direct_legs_do_not_commit_on_a_hold_whose_ledger_is_silent` in vats/settlement/tests/settlement/lost_disks.rs.
- **Cost:** One more round trip for direct legs that have waited. They are refunded if a ledger is then cut off for the rest of
  their timeout.
