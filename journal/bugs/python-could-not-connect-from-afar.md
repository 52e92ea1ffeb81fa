# The Python client could not connect over a round trip of a second

- **Found by:** the independent test of clients, by reading (row 3.10).
- **How it showed:** Every try gave up connecting after 1 s.
- **Cause:** The limit was short so as to pass over a dead copy, which standbys now do.
- **Fix:** It is 5 s, as in the Rust client, or the try's own limit if that is less.
- **Test:** `test_a_far_copy_is_given_time_to_connect` in clients/python/tests/test_retries.py.
- **Cost:** None.
