# One copy's bad certificate failed calls that another could serve

- **Found by:** the independent test of clients (cases clients/11, leads/33; row 3.10).
- **How it showed:** Both libraries failed their calls in a failover between the two good copies. Python never stood by at the bad one again.
- **Cause:** A refused certificate was final for the call, and ended a standby's thread.
- **Fix:** It is final only if every address has one.
- **Test:** `a_copy_that_cannot_be_trusted_fails_no_call_while_another_may_serve` in crates/gateway/tests/gateway/retries.rs, and `test_a_bad_certificate_at_one_copy_fails_no_call_and_is_forgiven` in clients/python/tests/test_failover.py.
- **Cost:** None.
