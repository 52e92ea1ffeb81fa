# A lone bank's refund was pending for ever after a restore
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** The backup was taken while the refund waited for the directory as its witness, and was restored twice.
- **Cause:** The fact from the log was all that the try lacked. It then counted as finished, so it was never judged, and got no outcome.
- **Fix:** Such a try is put in doubt at its ledgers, as one that only the log has is.
- **Cost:** One more local message for each.
- **Test:** `an_end_that_a_backup_had_yet_to_log_is_said_after_its_restore`, which was not run without the fix in its final form. The case on real processes failed before it.
