# Two restores in turn moved a line by a whole outage
- **Found by:** the independent test of settlement.
- **How it showed:** A line beside the escrow moved back past midnight, which changed `balance_at` and `paid_today`.
- **Cause:** It had waited for a lost ledger, whose book dated the commit by its decision. The restored escrow took that date for the line's.
- **Fix:** A book also gives the time of the lines beside the escrow. The ledger keeps that, and reports it.
- **Cost:** Up to 7 bytes for each commit in a book, a report or a recovered row.
- **Test:** `a_line_that_waited_for_a_lost_ledger_keeps_its_time`, which fails if the book leaves that time out.
- **Left:** If both are restored while the line waits, its own book dates it by the decision, and one more restore of the escrow may move it later. That was read, not seen.
