# The Python client waited an hour on a dead connection

- **Found by:** the independent test of clients (case clients/19; row 3.10).
- **How it showed:** After a loss of power, the manual's feed stalled in silence.
- **Cause:** A read waited in one go, and nothing was written that could draw a reset.
- **Fix:** Sockets send keepalives after 1 s. A first version also cut a read off after 30 s, which failed slow ones (case clients/41; `test_a_read_has_all_of_its_time_limit_in_one_try`).
- **Test:** `test_an_idle_connection_is_probed_within_seconds` in clients/python/tests/test_retries.py.
- **Cost:** A keepalive each second on an idle connection.
