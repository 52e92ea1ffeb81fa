# Libraries mistook a slow uplink for a cut, and a cut for a slow uplink

- **Found by:** the independent test of clients (clients/07, 11).
- **How it showed:** After one long call, a relay took 31 s. Many short ones were sent again for ever.
- **Cause:** Pings queue behind requests, and the libraries allowed for that by one request's size.
- **Fix:** A stream that asks for it gets a space while its bytes arrive or wait for room. The allowance is gone.
- **Cost:** One timer for each busy stream. A gateway of 0.6 has no pulse, so a new library may keep repeating a long request to it over a slow line.
- **Test:** `test_calls_with_a_short_time_limit_come_to_a_relay` and `test_a_request_that_is_slow_to_send_is_not_sent_again_and_again` in clients/scenarios/test_finding.py, seen to fail without the fix.
