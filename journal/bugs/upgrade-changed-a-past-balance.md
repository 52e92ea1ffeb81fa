# An upgrade changed a past balance
- **Found by:** an independent test of the fixes to money, before any release had it.
- **How it showed:** A bank that 0.7 had restored gave 500, 0 and 400 for three past times. After the upgrade it gave 500, 7 and 0.
- **Cause:** `balance_at` became the balance after the last line up to then, and only marked lines count by their own times. Version 0.7 had put lines back in any order, each with a running balance and no mark.
- **Fix:** If the kernel had ever been restored when it left 0.7, an account's lines up to 0.7's last fall of its times count by their own times, as they did then.
- **Other options:** The ledger knows which lines came back, but only until it prunes them. Counting all of 0.7's lines so, restored or not, would keep the wrong answers of its bad clocks for every bank.
- **Cost:** A bank that had both a restore and a wrong clock under 0.7 keeps 0.7's answers for those lines.
- **Its statements** kept those lines' false running balances. A restored bank now asks its ledger which lines of a page came back, and the ledger keeps their numbers as it prunes. A sweep after the upgrade would have read every line again.
- **Test:** `an_upgrade_changes_no_past_balance_among_the_lines_that_0_7_put_back` in vats/payments/tests/payments/left_by_0_7.rs, which failed before the fix.
