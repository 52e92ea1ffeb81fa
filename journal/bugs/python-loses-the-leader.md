# The Python client hung at a paused copy while another led

- **Found by:** the independent test of clients (cases clients/07, clients/15; row 3.10).
- **How it showed:** After one lost connection, or a restore that took the term back, a read waited out its whole limit.
- **Cause:** The client moved only for a term above the highest that it had ever seen.
- **Fix:** When its copy fails, the client forgets the term and asks every copy afresh. The first that serves takes the open calls.
- **Test:** `test_one_lost_connection_does_not_strand_a_read_at_a_paused_follower` and `test_a_failover_is_followed_after_a_restore_took_the_term_back` in clients/python/tests/test_failover.py.
- **Cost:** A lost connection dials the standbys again.
