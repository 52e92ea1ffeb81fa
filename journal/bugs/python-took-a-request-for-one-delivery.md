# Behind a proxy that retries, Python said `Refused` of payments that committed
- **Found by:** the independent test of the client libraries (clients/05).
- **How it showed:** A deposed leader answered `Interrupted`, the proxy repeated the request, and the library called the second answer final.
- **Cause:** For a key of its own making, it overruled the kernel's `in_doubt`.
- **Fix:** It believes the kernel about `NotLeader`, `Unavailable` and `UrlRevoked`, each of which can follow a delivery that ran. A later answer that has read the key ends that doubt.
- **Cost:** In Python those three are `OutcomeUnknown` with no proxy too. A failure to connect is still `Refused`.
- **Test:** `test_a_refusal_that_may_answer_a_proxys_repeat_leaves_the_call_in_doubt` in clients/python/tests/test_retries.py, seen to fail without the fix.
  Two tests that required the false answer now require the doubt.
