# A clock that was set back stopped a queue

- **Found by:** the independent test of clients' records (record/06).
- **How it showed:** A funded payment stayed `queued` for as long as the step.
- **Cause:** The errand's pause was an instant of the wall clock.
- **Fix:** It is a span.
- **Cost:** None.
- **Test:** `a_clock_that_is_set_back_does_not_stop_a_queue` in vats/payments/tests/payments/queues.rs, which was
  seen to fail without the fix.
