# A full outbox refunded funded settlements as "timed out", an hour early
- **Found by:** storms with small outbox limits. Two more against 0.5.0 had 102 and 18 such refunds.
- **Cause:** The check of holds before a commit took a question that backpressure had refused for a ledger's silence.
- **Fix:** It waits for room and asks again, until the deadline. So does the check after a move of the store, which listed such a deal as in doubt.
  A reserve that is rejected as `Overdue` before the deadline is reported as that leg's error.
- **Test:** `a_check_of_holds_that_finds_the_outbox_full_waits_for_room_until_the_timeout` in vats/settlement/tests/settlement/deadlines.rs.
- **Cost:** None.
