# A Python `read` waited on a paused leader though its other copy knew the new one

- **Found by:** the independent test of clients (case clients/129; row 3.10).
- **How it showed:** A client that was given one follower ran out of time once the third copy had taken over.
- **Cause:** Its standby dropped the address in a redirect, and a call with no key has one try.
- **Fix:** A standby learns that address, and another stands by there. That takes up to the 20 s for which a standby is held.
- **Test:** `test_a_standby_that_is_redirected_learns_of_the_third_copy` in clients/python/tests/test_failover.py.
- **Cost:** None.
