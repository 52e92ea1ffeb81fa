# A few long calls got a quarter of a backlog refused
- **Found by:** the independent test of kernels (kernels/05).
- **How it showed:** Of 400,000 saved calls, over 100,000 failed as `QueueFull` within 3 s of the peer's return. One in 2,000 took 6 ms.
- **Cause:** While a crank ran aside, the peer's backlog poured into the vat's queue until that was full.
- **Fix:** A backlog that would overflow a queue waits in its stream, if the queue's own speed would empty it within 20 s.
- **Cost:** That peer's calls to other vats wait behind its backlog, as they do when no crank is long.
- **Test:** `a_few_long_calls_get_none_of_a_backlog_refused` in lab/sim/tests/scenarios/backlogs.rs.
  Each test named here failed without the fix.
