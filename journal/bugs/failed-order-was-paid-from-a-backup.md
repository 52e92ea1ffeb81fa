# A `pay` that had failed was carried out after a restore
- **Found by:** Reading, after an independent test had found the same at a ledger.
- **Showed as:** A call paused and tried again while a ledger was busy, and then failed with its ID unused. A backup that had it in a pause was restored, and the call then paid.
- **Cause:** A lot compared the kernel's incarnation before it left, but an order that went alone did not.
- **Fix:** `Arrival` has the history in which the call began. `pay`, `accept`, `decline` and `cancel` fail as `unavailable` in any other.
- **Cost:** None.
- **Test:** `bank_rules::a_call_that_has_failed_pays_nothing_when_a_backup_resumes_it`.
