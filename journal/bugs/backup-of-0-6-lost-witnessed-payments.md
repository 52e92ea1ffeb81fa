# A backup of 0.6 recovered without what witnesses had
- **Found by:** the independent tests of ledgers and of the operator's tools (ledgers/03, tools/06).
- **How it showed:** A payment within one bank that 0.7 had committed vanished in silence.
- **Cause:** The backup's escrow of 0.6 opened before it was upgraded again, and took the facts for strays.
- **Fix:** The upgrade logs an act that 0.6 cannot read, so that waits for its upgrade. No witness is asked until the directory has the act.
- **Cost:** If the directory is away during that upgrade, payments within the kernel wait for it.
- **Test:** `a_backup_of_0_6_recovers_only_once_it_is_upgraded_again`, which failed before the fix.
