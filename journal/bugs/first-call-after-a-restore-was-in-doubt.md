# Python's first call after a restore failed as `KeyLost`
- **Found by:** `test_each_database_equals_the_statement_and_keeps_what_was_taken_back`, once repeats carried their age.
- **Cause:** The call went to a pooled connection that the dead kernel had closed. That try was in doubt, and too close to the restore to be told from one before it.
- **Fix:** An idle connection that has input is closed before it is used.
