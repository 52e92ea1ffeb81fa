# While a client polled a promise, a flood delayed every vat's callers
- **Found by:** the independent review of the design (case design/06; row 3.5).
- **How it showed:** a quiet vat's calls waited 5 s, or were refused.
- **Cause:** a request for a promise kept its order with all streams.
- **Fix:** it keeps its order only with its own stream.
- **Test:** `one_streams_requests_for_a_promise_put_no_other_stream_behind_a_flood` in lab/sim/tests/scenarios/bystanders.rs, which failed without the fix.
- **Cost:** Three more look-ups in memory for each request.
