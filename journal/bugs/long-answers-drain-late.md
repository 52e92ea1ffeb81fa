# Short calls with long answers drain late
- **Found by:** the independent test of the core.
- **How it showed:** 100,000 reads with answers of 1 kB took 107 s on a measured line.
- **Cause:** An outbox counts only the bytes that go out.
- **Fix:** None was tried. A caller does not know how long an answer will be, so it would have to learn that from earlier calls.
- **Cost:** None.
- **Test:** `known_issue_short_calls_with_long_answers_drain_late` in lab/sim/tests/scenarios/backlogs.rs.
