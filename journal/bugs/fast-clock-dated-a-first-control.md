# A restore forgot a day's payments, if a fast clock had dated the account's first control
- **Found by:** the independent test of the fixes. It was a regression of b514c323.
- **How it showed:** `paid_today` went from 90 to 0, and the day's limit was passed.
- **Cause:** A payment that came back counted only if it was dated after that control.
- **Fix:** The date applies only in the recovery that gives the control back, and only once it has passed. A payment before that date logs a correction.
- **Cost:** One more row is read for each debit of an account with controls. In doubt, a payment from before the control counts, as after restoring a backup that was taken during a recovery.
- **Test:** `a_restore_counts_what_was_paid_since_a_control_that_a_fast_clock_dated`, which failed before the fix.
- **Later:** [The order of tries](slow-clock-and-restore-changed-paid-today.md) replaced the correction, which needed the directory.
