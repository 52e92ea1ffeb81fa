# After a leader's pause, `restore --at` failed and blamed a clock
- **Found by:** the independent test of operators' tools.
- **How it showed:** No time within the pause could be restored unasked, though another copy had led.
- **Cause:** The woken leader dated its last entries by the time at which it woke. That is only an upper bound, and was read as exact.
- **Fix:** A moment that is dated over 0.3 s after its entries may have been written also has that earlier time. A later stream that began after it is not contradicted. This covers a stalled disk too.
- **Cost:** 12 bytes for each such moment. A stream of 0.6 has none, so there `restore` still asks.
- **Test:** `a_leader_that_dates_its_last_entries_after_a_pause_contradicts_only_a_clock_that_is_wrong` in crates/archive/src/tests/clocks.rs. It was seen to fail without the fix.
