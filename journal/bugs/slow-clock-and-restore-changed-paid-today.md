# A slow clock and a restore changed `paid_today`
- **Found by:** the independent test of settlement. Half of it was a regression of a3ca5cdb.
- **How it showed:** One account went from 90 to 0 and passed its limit. Another went from 10 to 510, and a sound payment was refunded.
- **Cause:** A recovery placed a payment by its line's time, both against the first control and against the day. A slow clock was also taken for proof that the control's had been fast.
- **Fix:** A first control logs which tries had ended, so no clock decides that, and the correction is gone. A payment that counts for a day that its clock has yet to reach logs that day.
- **Cost:** A first control searches for the last try of up to 16 escrows, and logs a few bytes for each. A debit reads one row fewer.
- **Test:** `a_restore_counts_what_was_paid_under_a_slow_clock_as_it_was_counted` and `a_restore_counts_payments_though_the_directory_never_heard_that_a_clock_was_fast`. Both failed before the fix.
- **Left:** A payment does not wait for the directory to have its day; to make it wait was not tried. The clock still decides if the first control came during a recovery, past 16 escrows, or while the account had a hold and its escrow over 100 legs on hold. It is a known issue.
