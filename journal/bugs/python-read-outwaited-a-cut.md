# A Python `read` that was sent during a cut failed long after it

- **Found by:** the independent test of clients (case clients/126; row 3.10).
- **How it showed:** After a cut of 14 s, a read with a limit of 22 s ran out of time in its only try.
- **Cause:** The system sends no keepalives while something is unacknowledged, and doubles its pause between resends.
- **Fix:** On Linux a connection is given up once something has been unacknowledged for 10 s, or for 30 s if its body may be waiting for room.
- **Test:** `test_what_is_not_acknowledged_is_given_up_within_seconds` in clients/python/tests/test_retries.py.
- **Cost:** After a body over 64 KiB, a dead connection is noticed in 30 s and not 11.
