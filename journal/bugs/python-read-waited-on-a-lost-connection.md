# A Python `read` waited on a connection that a proxy had lost
- **Found by:** an earlier test (W1).
- **How it showed:** The read ran to its time limit, or for an hour, while the kernel answered every other call.
- **Cause:** A read has no key to ask by, so it has one long try. The library broke that off only if the kernel itself was silent or had restarted.
- **Fix:** After 25 s, or half its limit, the read is also sent on a new connection, and again each time that its wait has doubled. The first outcome counts. To give the first try up would fail reads that are only slow.
- **Elsewhere:** The Rust, Java and TypeScript libraries ping through the very stream that has their calls, and drop it after 15 s of silence.
- **Test:** `test_a_read_whose_one_connection_a_proxy_loses_is_sent_on_another` in clients/python/tests/test_failover.py.
- **Cost:** A read that is that slow runs twice or more. `follow` waits 20 s at most, so it does only under a limit of less than 40 s.
