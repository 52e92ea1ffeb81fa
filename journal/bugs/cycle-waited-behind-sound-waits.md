# A promise cycle waited behind many sound waits
- **Found by:** the independent stress test (case stress/02; row 3.6).
- **How it showed:** behind 150,000 waits over a link of 120 ms, it was open after 70 s.
- **Cause:** each trace took 1,024 waits, and several round trips.
- **Fix:** batches grow with the backlog, to 16,384, and an answer about waits holds four times as much. A backlog still takes time in proportion to its length and the round trip.
- **Test:** `a_cycle_is_rejected_in_time_behind_a_flood_of_sound_waits_over_a_long_link` in lab/sim/tests/scenarios/deadlocks.rs, which failed without the fix.
- **Cost:** The step that judges such a batch is longer.
