# A forked Python process hung in its first handshake

- **Found by:** the independent test of clients (clients/14).
- **How it showed:** About one child in 100 waited on a lock, past its time limit.
- **Cause:** Another thread was in OpenSSL at the fork.
- **Fix:** TLS works on buffers, in steps that never wait for the network. A fork waits for the steps that are under way.
- **Cost:** One more copy of each byte. TLS in other libraries of the process is not covered.
- **Test:** `test_a_fork_waits_for_a_step_of_tls_but_not_for_the_network` in clients/python/tests/test_forks.py, seen to fail without the fix.
