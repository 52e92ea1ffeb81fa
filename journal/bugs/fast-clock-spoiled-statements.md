# One line under a fast clock spoiled a month of statements
- **Found by:** the check of clients' records (record/02, reports/02).
- **How it showed:** `balance_at` and statements lacked every later line, and `since` gave earlier outcomes.
- **Cause:** Lines were filed under the latest time ever seen.
- **Fix:** Each is filed under its own. Where an account's times fall, `balance_at` adds its lines up.
- **Cost:** That reads each line from the given time to the last fall.
- **Test:** `a_past_balance_is_that_after_the_last_line_up_to_then_whatever_the_clock_said_before` and `outcomes_since_a_time_leave_out_earlier_ones_that_followed_a_fast_clock`, which failed before the fix.
