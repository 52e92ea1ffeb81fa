# After `vat cancel`, a party never wrote to its directory again
- **Found by:** the independent test of recovery (recovery/12).
- **How it showed:** Every revocation failed. A cancel could also leave a recovery or a roll call open for ever.
- **Cause:** Only the cancelled call would have given up its turn.
- **Fix:** The three vats' cancel handlers begin such an errand again. So does an upgrade, for those that 0.6 lost.
- **Cost:** A change that awaits the directory during an upgrade may get an error to repeat.
- **Test:** `no_cancel_stops_a_log_or_a_recovery` and `an_upgrade_takes_up_a_log_that_a_cancel_stopped_under_0_6` in
  vats/settlement/tests/settlement/loose_ends.rs, which failed before the fix.
