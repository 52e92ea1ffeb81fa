# The Python client gave up every try after 3 s

- **Found by:** the independent test of clients and of assumptions (cases clients/08, assumptions/06; row 3.10).
- **How it showed:** With slow syncs, or a large call on a slow link, no try could succeed.
- **Cause:** Each try had a fixed allowance.
- **Fix:** A try that runs out of time doubles the allowance, and a body over 64 KiB begins with the gateway's 30 s.
- **Test:** `test_a_try_is_given_the_time_that_it_needs` in clients/python/tests/test_retries.py.
- **Cost:** None.
