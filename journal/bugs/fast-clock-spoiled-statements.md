# One line under a fast clock spoiled a month of statements
- **Found by:** the check of clients' records (record/02, reports/02).
- **How it showed:** `balance_at` and statements lacked every later line, and `since` gave earlier outcomes.
- **Cause:** Lines were filed under the latest time ever seen.
- **Fix:** Each is filed under its own. Where an account's times fall, `balance_at` adds its lines up.
- **Cost:** That reads each line from the given time to the last fall. Lines that 0.6 misfiled stay so.
- **Test:** `each_line_counts_at_its_own_time_whatever_the_clock_said_before` and `outcomes_since_a_time_leave_out_earlier_ones_that_followed_a_fast_clock`, which failed before the fix.
