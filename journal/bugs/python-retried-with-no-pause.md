# The Python client retried with no pause at a leader that kept refusing

- **Found by:** the independent test of clients (case clients/121).
- **How it showed:** One call made hundreds of tries in 5 s at three copies that were unconfirmed.
- **Cause:** A pause ended as soon as any copy said that it served, which the one that had just refused did at once.
- **Fix:** Only another copy or term ends it early.
- **Test:** `test_a_leader_that_keeps_failing_is_not_asked_without_a_pause` in clients/python/tests/test_failover.py.
- **Cost:** None.
