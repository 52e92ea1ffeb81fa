# A slow clock changed a past balance
- **Found by:** the last independent check of clients' records.
- **How it showed:** 29 answers of `balance_at` later differed. One was -69, for an account that was never overdrawn.
- **Cause:** A line has the wall clock's time, so a slow clock put it before earlier lines, and the answer added lines up by time.
- **Fix:** The answer is the balance after the last line up to then, by number, and [no later line is dated before it](../recovered-lines.md#past-balances). Lines that 0.6 misfiled are put under their own times when their account is first asked about.
- **Cost:** One write at the ledger for each later time that is asked about.
- **Test:** `a_slow_clock_changes_no_balance_that_has_been_given` and `lines_that_0_6_filed_under_a_fast_clocks_time_count_at_their_own`.
