# One slow drain lowered an outbox's limit for good
- **Found by:** reading the code, in the last checks of 0.7.0.
- **How it showed:** after one backlog that drained on a crowded machine, a pair admitted as little as 1/256 of the default. Only another backlog of 24,000 entries could raise that, and it would come with the next cut, too late.
- **Cause:** the last drain was taken for the pair's speed, however long ago it was.
- **Fix:** the row also keeps what the drain before showed, and when the last one was. The limit doubles every 15 minutes of uptime, up to that earlier figure. Drains within 15 minutes of each other count as one.
  Letting every limit fade was rejected: machines that really are slow would then miss the 60 s at every backlog.
- **Test:** `what_one_slow_drain_showed_wears_off_and_what_two_did_stands` in lab/sim/tests/scenarios/backlogs.rs.
- **Cost:** slow machines may be late with their second backlog as well as their first. A limit that 0.7 stored has no earlier figure, so it wears off.
