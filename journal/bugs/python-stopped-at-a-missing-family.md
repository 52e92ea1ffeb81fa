# The Python client stopped at an address of a missing family
- **Found by:** the independent test of the clients, by reading.
- **How it showed:** With IPv6 turned off, a name whose first address is of IPv6 could not be reached.
- **Cause:** Only a failure to connect led to the next address, and not a failure to make the socket.
- **Fix:** Either does.
- **Test:** `test_an_address_of_a_family_that_the_system_lacks_is_passed_over` in clients/python/tests/test_retries.py.
- **Cost:** None.
