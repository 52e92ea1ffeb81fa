# Handing the lead back dropped open settlements
- **Found by:** the independent test of the fix for [timeouts](settlement-committed-after-its-timeout.md).
- **How it showed:** A settlement got `busy` 0.1 s into a timeout of 30 s.
- **Cause:** A copy took its own time as leader for a silence, and held that against all that it heard later.
- **Fix:** A leader notes contact at each tick.
- **Cost:** None.
- **Test:** `a_copy_that_leads_again_does_not_take_its_own_tenure_for_a_silence` in crates/copies/tests/copies/operating.rs, seen to fail without the fix.
