# What 0.6 ended within one kernel vanished in a restore, in silence
- **Found by:** reading the fix for witnesses.
- **How it showed:** After the upgrade, an escrow and the ledger beside it opened by themselves on a backup from before such a payment, without it.
- **Cause:** 0.6 gave it no witness.
- **Fix:** Only the silence is fixed. The upgrade logs the number of the last such outcome. A store that lacks it stays closed until `open_without`.
- **Cost:** One pass back through the outcomes. A pruned outcome counts as such if a ledger is beside the escrow, so a backup from before it waits for the operator too.
- **Test:** `a_backup_that_lacks_what_0_6_ended_within_one_kernel_and_pruned_opens_only_on_its_operators_word`, which failed before the fix.
- **Later:** An upgrade logged those of the last five days, up to 100,000, on the wrong guess that no older backup can recover. One can, wherever no one has pruned.
- **Cure:** It now logs every one whose terms it has, exported or not, and forgets none meanwhile. Each slice waits for the directory, so an operator's act waits behind at most 100 rows.
  A store that has such a try finished passes over its fact, since its ledger may have pruned it. `what_0_6_ended_within_one_kernel_outlasts_a_restore_however_old_it_is` and `many_settlements_that_0_6_ended…` failed without this.
- **Price:** The log and the directory keep about 150 bytes for each, for ever. A ledger as the witness would prune them after five days, while an older backup may still be restored.
- **A wrong guess:** That what the escrow had pruned was gone. A ledger beside it is pruned on its own schedule, so the upgrade also pages through those, and unseals what they have.
- **Left:** One that both had pruned, or whose disk goes before it is logged, is on no machine.
