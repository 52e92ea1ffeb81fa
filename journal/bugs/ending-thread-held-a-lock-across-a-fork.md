# A forked Python process still hung, once in a thousand forks
- **Found by:** the independent test of clients (clients/14), run again after [its first fix](forked-python-child-hung-in-tls.md).
- **How it showed:** The child's first handshake waited for ever on a lock under `RAND_get0_public`.
- **Cause:** A thread that has been in OpenSSL takes that lock as it ends, after Python has let go of it. No fork can wait for that.
- **Fix:** One thread, which never ends, takes every step of TLS. The case then hung in none of 13,476 forks.
- **Cost:** About 0.1 ms for each step on a busy machine, of which a request has about three. A process that has used TLS keeps one idle thread.
- **Test:** `test_no_thread_that_has_been_in_openssl_ends` in clients/python/tests/test_forks.py, seen to fail without the fix.
- **Its own fault:** The test of this fix found that a call from a finalizer hung, at the exit or on that thread. Such a step is now taken in place. `test_a_finalizer_can_use_tls_on_its_thread_and_at_the_exit` hung without that.
