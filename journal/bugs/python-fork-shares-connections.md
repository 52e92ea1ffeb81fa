# A forked Python client got other processes' answers

- **Found by:** the independent test of assumptions (case assumptions/02; row 1.13).
- **How it showed:** After a fork, unpaid settlements were told `committed`, and paid ones "did not run".
- **Cause:** Parent and child took the same pooled sockets, and an HTTP answer names no request.
- **Fix:** At a fork the child closes its copies of every socket, without shutting them down, and begins with an empty pool, a new lock and its own standbys.
- **Test:** `test_forked_processes_get_their_own_answers` in clients/python/tests/test_client.py.
- **Cost:** None.
