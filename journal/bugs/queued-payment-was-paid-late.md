# A queued payment was paid after its deadline
- **Found by:** case record/04.
- **Cause:** The hub gave the escrow only the time that was left, as a timeout. An outage between their two cranks was added to that.
- **Fix:** It passes the deadline too, unless the escrow runs 0.7.
- **Test:** `a_queued_payment_has_its_deadline_at_the_escrow_and_not_just_the_time_that_was_left`.
- **Cost:** A few bytes in each queued payment's terms.
