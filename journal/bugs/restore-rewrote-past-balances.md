# A restore changed yesterday's balance, and refunded today's payment
- **Found by:** the independent test of admitted limits (admitted/10).
- **How it showed:** Recovered lines moved to the day of the recovery, and used up its limit.
- **Cause:** Neither a book nor the log had times.
- **Fix:** A book's page ends with the times of its commits, and the log has each opening's. A bank refuses a statement's cursor whose line has changed.
- **Cost:** An escrow reads each booked commit twice.
- **Test:** `a_restore_changes_neither_yesterdays_balance_nor_todays_limit` and the one after it, which failed before the fix.
- **Left:** The time is the escrow's, of its decision, or of the submission if it was lost too. So a line that a cut had delayed moves earlier.
