# A line of 256 kbit/s was given minutes of work
- **Found by:** the independent test of the fixes (fixes/06).
- **How it showed:** The outbox took 3 to 10 minutes of work, and showed 0% full.
- **Cause:** A line was full only with a megabyte sent and unacknowledged, and so slow a line's window never got that wide.
- **Fix:** What waits for credit counts, and 8 s of work are enough. Each batch must also take two round trips, which tells a full line from a narrow window. The case now gets 55 s of work.
- **Still open:** A line that was never full. A lone message is slow on a fast line too, while TCP's window widens, so only filling the line would tell.
- **Cost:** A stalling peer looks like a slow line, as in seed 2031000872. So 512 KiB are always admitted, which a line under 70 kbit/s drains late.
- **Test:** `a_line_too_slow_to_widen_its_window_is_seen_to_be_full` in lab/sim/tests/scenarios/backlogs.rs.
  Each test named here failed without the fix.
