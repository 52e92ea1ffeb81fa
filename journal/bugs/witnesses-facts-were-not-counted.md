# Recovery overlooked what a witness had
- **Found by:** the independent test of ledgers (ledgers/01, 02 and 08).
- **How it showed:** Payments within one bank vanished, and all opened by themselves: after `gone` for the witness, after three restores in turn, or on backups that were too old.
- **Cause:** `gone`, the book's index of rebuilt tries, and pruning counted only a try's own ledgers.
- **Fix:** Each counts its witness too.
- **Cost:** After `gone` for a witness, a backup that lacks its facts stays closed. So may one that has an open deal within the kernel.
- **Test:** `a_backup_that_lacks_what_a_gone_witness_had_stays_closed` and the two after it, which failed before the fix.
