# A payroll paid a respelt payee twice, if 0.6 had sent the pending row
- **Found by:** reading the fix for restored payrolls.
- **How it showed:** A row waited for its screening through the upgrade. The file was sent again with the account's number, and the payee got 600 for 300.
- **Cause:** 0.6 keeps such a row only in its open call, which may have timed out or been lost in a restore. A row that came by `pay` claimed no payee either.
- **Fix:** Before its first row at a hub, in each history, a bank adopts the rows that the hub's escrow has yet to end and that its ledger holds. An open `pay` of a row is taken over, and yields to a row that has its payee. A new one claims a free payee.
- **Cost:** That row waits for one call for each 100 open tries and holds. Payrolls need a hub of 0.7.
- **Test:** The two `a_pending_row_of_0_6_is_not_paid_again_` tests and `an_upgrade_at_any_step_of_a_row_pays_its_payee_once` in vats/payments/tests/payments/left_by_0_6.rs, and `a_pending_row_that_came_by_pay_keeps_its_payee_at_any_hub` in payrolls.rs. All failed before the fix.
- **Left:** The `payroll` command of 0.6 calls `pay`, which goes by the ID alone. A file that is respelt and sent with that program is still paid again.
