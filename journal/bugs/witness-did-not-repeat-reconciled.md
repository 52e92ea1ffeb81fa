# The witness's storms stopped when `reconciled` met a full link
- **Found by:** the last independent check of the record, and the independent test of the last fixes.
- **How it showed:** `vatkeep-witness storm crashes --seed 7` did not run to its end.
- **Cause:** `reconciled` now fails, and asks to be repeated, if it has no room to tell a ledger. The witness's operator called it once.
- **Fix:** It repeats the call on that error alone, for as long as it would wait for any other step. The loads `money/recovery` and `operator/upgrade-load` still call it once.
- **Test:** that storm, and `losses` and `crowds` with the same seed.
- **Cost:** None.
