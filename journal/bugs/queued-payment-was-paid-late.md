# A queued payment was paid after its deadline
- **Found by:** case record/04.
- **Cause:** The hub gave the escrow only the time that was left, as a timeout. An outage between their two cranks was added to that.
- **Fix:** It passes the deadline too, unless the escrow runs 0.7.
- **Test:** `a_queued_payment_that_waits_between_its_hub_and_the_escrow_keeps_its_deadline`.
- **Cost:** A few bytes in each queued payment's terms.
