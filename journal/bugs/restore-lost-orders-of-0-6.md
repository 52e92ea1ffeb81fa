# A restore lost what a bank had queued under 0.6, even after its upgrade
- **Found by:** reading the fix for restored queues.
- **How it showed:** With a backup from before them, 120 queued payments and an open request were gone. So was a payroll's account whose rows had all been refunded, if those came by `pay`.
- **Cause:** Only a change of state wrote a note, and a refund has no line.
- **Fix:** An upgraded bank notes its queues in their order, its open requests, and its refused orders and refunded rows. Every row's refund is noted, and claims its payee when it comes back.
- **Cost:** One pass over the orders and requests, and a note for each of those. Nothing waits for these notes, so the directory must be reached before the disk is lost.
- **Test:** `what_0_6_took_after_a_backup_outlasts_a_restore_after_the_upgrade` in vats/payments/tests/payments/left_by_0_6.rs, and `a_restore_keeps_an_account_whose_rows_were_all_refunded` in payrolls.rs. Both failed before the fix, the second only for `pay`.
