# A restore passed guessed times for facts
- **Found by:** independent tests of settlement, and reading.
- **How it showed:** A line moved by an outage or by two clocks' difference, `paid_today` fell short, and a credit came under a second webhook key.
- **Cause:** Only the lost disk had the line's time, and nothing marked the time that took its place.
- **Fix:** [Such a line has its span](../recovered-lines.md). A past balance within it is refused, a day's limit gives an error to repeat, and the webhook worker stops where a key depends on it.
- **Cost:** Those refusals.
- **Test:** `a_line_says_that_its_time_is_a_guess_if_only_the_lost_disk_had_it`, `a_payment_that_may_have_been_yesterdays_counts_for_today_and_causes_no_refund` and `a_balance_is_refused_for_the_span_in_which_a_restore_has_lost_a_lines_time`.
