# A backlog within the limits took 100 s over a long link

- **Found by:** the independent test of scale (case scale/05; row 3.3).
- **How it showed:** 1.2 million calls of 2,000 bytes settled 99 s after the heal, at a round trip of 150 ms.
- **Cause:** a link carries one window of 4 MiB in each round trip, and an outbox admitted 4 GiB whatever the distance.
- **Fix:** an outbox admits 45 s of what its link can carry, by the shortest round trip of the last connection, which is stored. A wider window was rejected: Linux's default TCP buffers are no wider. The case cuts its link before it is first up, so one that was never timed counts as 150 ms. A longer one of those, or a line that is slower than its window, is not covered.
- **Test:** `a_long_link_is_given_no_more_than_it_can_drain_in_time` in lab/sim/tests/scenarios/backlogs.rs.
- **Cost:** beyond 44 ms an outbox holds fewer bytes: 1.2 GB at 150 ms. One more table.
