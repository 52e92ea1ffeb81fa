# The Python client waited an hour on a dead connection

- **Found by:** the independent test of clients (case clients/19; row 3.10).
- **How it showed:** After a loss of power, the manual's feed stalled in silence.
- **Cause:** A read waited in one go, and nothing was written that could draw a reset.
- **Fix:** Sockets send keepalives after 1 s. A read's first try has 30 s, which doubles, for a path that answers keepalives itself.
- **Test:** `test_an_idle_connection_is_probed_within_seconds` in clients/python/tests/test_retries.py.
- **Cost:** A keepalive each second on an idle connection. A read that takes over 30 s is made again.
