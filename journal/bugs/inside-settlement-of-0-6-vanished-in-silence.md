# What 0.6 ended within one kernel vanished in a restore, in silence
- **Found by:** reading the fix for witnesses.
- **How it showed:** After the upgrade, an escrow and the ledger beside it opened by themselves on a backup from before such a payment, without it.
- **Cause:** 0.6 gave it no witness.
- **Fix:** Only the silence is fixed. The upgrade logs the number of the last such outcome. A store that lacks it stays closed until `open_without`.
- **Cost:** One pass back through the outcomes. A pruned outcome counts as such if a ledger is beside the escrow, so a backup from before it waits for the operator too.
- **Test:** `a_backup_that_lacks_what_0_6_ended_within_one_kernel_opens_only_on_its_operators_word`, which failed before the fix.
- **Later:** An upgrade now logs those of the last five days, up to 100,000, since no older backup can recover anyway. `what_0_6_ended_within_one_kernel_in_its_last_days_outlasts_a_restore` failed without that.
- **Left:** Any other is still lost, as is one whose disk goes before the upgrade. To log them all would put a bank's whole past in the directory for ever, and could not bring back the pruned ones.
