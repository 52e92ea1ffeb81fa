# A Python read waited until its time limit when a proxy lost its connection
- **Found by:** the known issues.
- **How it showed:** The kernel stayed in reach, and the read ended as `OutcomeUnknown`.
- **Cause:** A connection that is lost in silence looks the same as a slow read, which must not be cut off.
- **Fix:** A read that waits is repeated every 15 s on a new connection, and takes the first outcome. Its first try stays open, with the latest four.
- **Cost:** A long read, such as a quiet `follow`, runs again every 15 s, and holds up to five connections. One that has lost its first connection must end within a minute.
- **Test:** `test_a_read_is_answered_by_any_connection_that_a_proxy_has_not_lost` in clients/python/tests/test_failover.py, seen to fail without the fix.
