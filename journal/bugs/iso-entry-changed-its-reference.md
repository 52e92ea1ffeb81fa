# An entry's `AcctSvcrRef` changed after an upgrade
- **Found by:** an independent test (case answers/02, E31).
- **How it showed:** A credit got another reference when the worker of an upgraded bank was upgraded, or when a backup from before the upgrade was restored.
- **Cause:** The reference's form went by the time of the bank's upgrade. An earlier worker ignores that time, and a second upgrade set another.
- **Fix:** The time is that at which a later worker first asks, and it is a note, which outlasts a restore. A bank that gets its first core notes zero.
- **Test:** `entries_keep_their_earlier_references_until_a_later_worker_asks_and_no_restore_moves_that_time`, in `core_rules.rs`. The case itself, on real processes of both releases, showed the bug before the fix and not after it.
- **Cost:** That first question waits for the directory.
- **What is left:** A worker of 3ff6ef27 that runs on beside a later one. Its calls are those of any core, so the bank cannot turn it away.
