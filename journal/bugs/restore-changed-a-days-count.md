# A restore changed what an account had paid today, and moved a deal's line
- **Found by:** the independent test of ledgers (ledgers/05). The deal's line was a known issue.
- **Cause:** A book counted payments from before an account's first control, and went by the escrow's clock. A restored escrow had no time for a deal's end.
- **Fix:** The log has the time of the first control. The greeting measures how far the two clocks differ, and a book's times are shifted by that. A report has the times of its ends.
- **Cost:** One more act for an account's first control. A report reads each end twice.
- **Test:** `a_restore_leaves_what_an_account_has_paid_today` and `a_deals_line_keeps_its_time_though_its_escrow_was_restored_too`, which failed before the fix.
