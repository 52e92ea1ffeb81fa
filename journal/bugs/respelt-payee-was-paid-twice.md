# A payroll paid an account twice if its row was spelt anew

- **Found by:** the independent test by a new user (user/04).
- **How it showed:** So it did when it was sent again from another account.
- **Cause:** A row's ID is made of the payee as written and the paying account.
- **Fix:** IDs stay as they were. The bank's `pay_row` claims the account that a row leads to, under the payroll's name.
  The claims follow from lines, so a restore gives them back.
- **Cost:** Two rows for ever for each paid row. Two customers of a bank cannot pay one account under one name. After
  its upgrade a bank reads its lines once. Rows that 0.6 pruned are known only by their spelling.
- **Test:** `a_payroll_pays_no_account_twice_however_it_is_spelt_or_pruned` in crates/cli/tests/commands/banks.rs.
  It was seen to fail without the fix, on 0.6.0.
