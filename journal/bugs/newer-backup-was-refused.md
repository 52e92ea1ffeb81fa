# A party asked for a newer backup, and then refused it
- **Found by:** the independent test of recovery (recovery/09).
- **Cause:** It took an epoch, which gives up every newer store, before it knew that its own was too old.
- **Fix:** It first asks up to 16 counterparties whether they have pruned what it lacks. If one has, it takes no epoch without its operator's word.
  No rule of the model changes, since a party may wait for any time before it asks for its epoch.
- **Cost:** A round trip in each recovery, or 2 s if one of those is away. An escrow that is too old for one ledger, or that one lies to, serves no other until `open_without`.
- **Test:** `a_backup_that_is_too_old_gives_up_no_newer_one_without_the_operators_word`, whose first case failed before the fix.
- **Left:** If only a counterparty that was not heard has pruned, the party goes on and may decide tries. The newer backup must then be refused.
  The independent test of the fixes showed that on real processes. Having a ledger wait for every escrow cured its case, but broke two tests of recovery:
  a `gone` in its log is fetched only after the epoch, so it waited for ever for that escrow. That was undone.
- **Second fix:** An epoch is tentative, and gives up nothing, until its party confirms it or logs a new act. A ledger confirms before it opens, or reports to an escrow elsewhere.
  An escrow does before it judges by a ledger elsewhere, or gives a book. A restored directory takes every epoch as confirmed, as one of 0.6 does.
  The recovery model has this step, and loses money without either party's confirmation. It found no fault, given that parties at one kernel share a process and a backup.
  It costs one more round trip to the directory in each recovery. The two tests `…_takes_a_newer_backup_though_…`, and the next in loose_ends.rs, failed before it.
- **Still left:** An escrow that has served another ledger has decided tries, so the newer backup must be refused.
