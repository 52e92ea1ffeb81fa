# A payroll paid an account twice, under two names of its ledger
- **Found by:** the last independent test of money.
- **How it showed:** `south,1001` and then `annex,1001` were both paid, where one ledger was split to the other, or had both names.
- **Cause:** A claim had the ledger's name as the row gave it.
- **Fix:** If a payroll has had the account's number under another name, the bank asks the hub's escrow for every name that leads to that account, and any of their claims counts. If that escrow lacks a name that was paid, or has it at another address, the row is refused.
- **Cost:** A round trip, and a pass over the escrow's ledgers, for each such row.
- **Test:** `an_account_is_paid_once_under_all_its_ledgers_names` and `a_row_is_refused_if_a_spare_hub_lacks_the_name_under_which_its_number_was_paid` in vats/payments/tests/payments/payrolls.rs. Both failed before the fix, as did `a_name_that_has_passed_to_another_ledger_hides_no_row`.
- **Second fix:** A name was taken to mean what it means now, if 0.6 had read the row's line, its escrow had not answered, or the row was pending at another hub. Now a paid row's ledger is located by its line, and one that cannot be placed matches every ledger, so the new row is refused. A row that comes by `pay`, as from 0.6's command, goes the same way. `a_name_that_has_passed_to_another_ledger_hides_no_row_of_0_6`, `a_name_that_has_passed_to_another_ledger_hides_no_pending_row` and `a_respelt_row_that_comes_by_pay_is_not_paid_again` failed before that.
