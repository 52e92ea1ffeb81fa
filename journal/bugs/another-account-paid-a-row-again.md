# A payroll paid a row again from another account

- **Found by:** the second independent test of the operator's tools.
- **How it showed:** A row that was refunded, and so paid under a new `--id`, was paid after all. So was a paid one
  whose alias had moved.
- **Cause:** A row's ID includes its payer, and only a paid or pending row claimed its payee's account.
- **Fix:** The bank lists the accounts that have sent the payroll, and the command gives it the row's ID at each. Any
  outcome of those stands, as does a refund of the row that claims the payee.
- **Cost:** One call to the ledger for each other account and unpaid row.
- **Test:** `another_account_pays_no_row_that_was_refunded_or_whose_alias_has_moved` in
  crates/cli/tests/commands/banks.rs, which was seen to fail without the fix.
