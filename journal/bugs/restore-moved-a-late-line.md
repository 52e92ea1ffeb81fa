# A restore moved a line that had been applied late
- **Found by:** the independent test of ledgers (ledgers/12).
- **How it showed:** `balance_at` changed, and the line left its period.
- **Cause:** A book had only the time of the escrow's decision.
- **Fix:** A ledger answers a commit with its time, which the escrow keeps and books. Reports and repeats give it too.
- **Cost:** About 50 to 100 more logged bytes for each swap. With the probes of busy links, its fuel is 3 to 5% above the last count in tests/settlement/cost.rs.
  An escrow of 0.6 reads such an answer by its slower way.
- **Test:** `a_line_keeps_its_time_through_losses_in_turn`, which failed before the fix.
- **Left:** If the disk is lost before the answer has left, or the escrow is on it, no one has the time. The line then gets that of the decision, or of another kernel's copy.
  To date every line so would change past balances with no loss at all. To show none until another kernel has its time was not tried.
