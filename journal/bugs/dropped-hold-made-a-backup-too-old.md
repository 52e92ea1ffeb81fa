# A dropped hold made a backup too old
- **Found by:** seeds of `no_mix_of_scattered_work_traps` (S7).
- **How it showed:** A restored ledger stayed closed, and asked for a newer backup. Its backup had a hold that outlasted a prune of later tries, and was then dropped.
- **Cause:** A dropped try leaves no row, so the escrow could not tell it from one that it had pruned.
- **Fix:** It keeps the number of each try that is dropped after over 10 s, for as long as it keeps settlements. A shorter one can only make a backup too old that is within 10 s of being so anyway.
- **Test:** `a_backup_is_not_too_old_for_a_hold_that_outlasted_a_prune_and_was_then_dropped`, in `ledger_rules.rs`.
- **Cost:** A small row for each such try.
