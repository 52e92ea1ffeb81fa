# A follower dropped a relayed call whose client hung up

- **Found by:** the independent test of clients (clients/12).
- **How it showed:** None of 20 whole calls ran.
- **Cause:** The relay was the request's own future, which ends with its connection.
- **Fix:** It is a task, which for a change lasts until the answer, or 30 s past the hang-up.
- **Cost:** Such a call keeps its place that long.
- **Test:** `test_hanging_up_does_not_stop_a_relayed_call` in clients/python/tests/test_relays.py, seen to fail without the fix.
