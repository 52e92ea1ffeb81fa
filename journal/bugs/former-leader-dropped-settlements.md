# Handing the lead back dropped open settlements
- **Found by:** the independent test of the fix for [timeouts](settlement-committed-after-its-timeout.md).
- **How it showed:** A settlement got `busy` 0.1 s into a timeout of 30 s.
- **Cause:** A copy took its own time as leader for a silence, and held that against all that it heard later.
- **Fix:** A leader notes contact at each tick.
- **Cost:** None.
- **Test:** `every_hand_over_of_a_rolling_restart_is_measured_even_if_no_record_comes_meanwhile` in crates/copies/tests/copies/dating.rs, which took the place of one that was seen to fail without the fix.
