# An opening balance of 0.6 got a second webhook key
- **Found by:** the independent test of the fixes to settlement.
- **How it showed:** Its ledger was upgraded, and restored from before the account was opened.
- **Cause:** 0.6 logged no time with it, so the line got that of the recovery, which is after the upgrade.
- **Fix:** Such a line has the upgrade's time.
- **Cost:** None.
- **Test:** `an_opening_balance_of_0_6_stays_before_the_upgrade`, which failed before the fix.
