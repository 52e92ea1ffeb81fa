# The Python client remembered a bad certificate after its renewal

- **Found by:** the independent test of clients, by reading (row 3.10).
- **How it showed:** A call failed for good once each copy had at some time had a bad certificate.
- **Cause:** A copy was forgiven only when it was tried again.
- **Fix:** Only refusals in a row count.
- **Test:** `test_a_bad_certificate_is_forgotten_once_another_copy_has_answered` in clients/python/tests/test_failover.py.
- **Cost:** None.
