# An entry's `AcctSvcrRef` changed after an upgrade
- **Found by:** an independent test (case answers/02, E31).
- **How it showed:** A credit got another reference when the worker of an upgraded bank was upgraded, or when a backup from before the upgrade was restored.
- **Cause:** The reference's form went by the time of the bank's upgrade. An earlier worker ignores that time, and a second upgrade set another.
- **Fix:** The time is that at which a later worker first asks, and it is a note, which outlasts a restore. A bank that gets its first core notes zero.
- **A race:** A second worker was told the time as soon as the bank had read the first one's note, which a restore could still undo. Each caller now writes the note again, until one has heard that the directory has it. `no_worker_is_told_a_time_of_the_upgrade_that_a_restore_can_move` shows that.
- **Test:** `entries_keep_their_earlier_references_until_a_later_worker_asks_and_no_restore_moves_that_time`, in `core_rules.rs`. The case itself, on real processes of both releases, showed the bug before the fix and not after it.
- **Cost:** That first question waits for the directory.
- **What is left:** A worker of 3ff6ef27 that runs on beside a later one. Its calls are those of any core, so the bank cannot turn it away ([answers/02](../../lab/known/answers/02-two-workers-give-an-entry-two-references)). Its form gives two accounts' payments one reference, so no worker can both agree with it and be right.
  To have the later worker keep the earlier form while an earlier one runs would need to know that none will start again, and an earlier one leaves no trace.
  The later form could be kept for an entry whose earlier one is taken, but which came first changes with a prune or a restore. To refuse `follow` and `statement` once a later worker has asked would stop every JSON reader of that bank.
