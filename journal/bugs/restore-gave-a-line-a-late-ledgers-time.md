# A restore gave a line the time of a late ledger
- **Found by:** the independent test of the fixes to money (fixes-money/05).
- **How it showed:** A line beside the escrow moved past midnight, and changed `balance_at` and `paid_today`.
- **Cause:** Since the fix of ledgers/12, it took the time of whichever ledger or witness reported first.
- **Fix:** It takes the earliest, also from a witness that reports after the try was judged. So does a deal's decision.
- **Cost:** None outside a recovery.
- **Test:** `a_line_beside_the_escrow_keeps_its_time_though_a_late_ledger_reports_first` and `a_line_keeps_its_time_though_a_late_witness_reports_first`. Both failed before the fix.
- **Left:** In a settlement so wide that some ledgers keep no terms, the time of one that reports before any keeper is dropped. That was read, not seen.
- **Also:** The escrow no longer notes the time of a batch for an item that is no commit. That was read too: `a_line_never_gets_the_time_of_its_hold` passes without it.
