# A payroll called an unpaid payee paid
- **Found by:** reading the bank.
- **How it showed:** A spare hub gave a ledger's name to another ledger. A row to an account there was answered with the payment to the same number at the first.
- **Cause:** Only rows under different names had their ledgers' addresses compared.
- **Fix:** Once a bank has changed hubs, no row is called paid until the hub has confirmed that its name means the ledger that was paid, or no ledger (`bank/meanings.rs`). A row that is spelt alike has the same ID, so it can only be refused.
- **Wrong guess:** The addresses that the bank kept for each payroll would have done. They would have refused a row that had just been paid at the new hub, so each row keeps its escrow.
- **Cost:** A row for each paid row. After a change of hubs, one question for each ledger. If the old hub died before it had named a ledger's address, rows paid to that ledger are said to be in doubt.
- **Test:** `a_name_that_has_passed_to_another_ledger_takes_no_paid_row_along` in vats/payments/tests/payments/payrolls.rs, whose first case was an expected failure.
- **Second fix:** A bank cannot tell that it changed hubs under 0.6, nor that another hub has the old address. So it no longer tries to: it asks the hub each time that it calls a row paid from its own records, and keeps no answer. A row that the hub has just answered needs no question. If a row of 0.6 has lost its line, every escrow that the ledger has had must agree on the name.
- **Cost:** A payroll that is sent again needs the hub: one question for each ledger in a call of `paid_rows`.
- **Test:** `a_new_hub_at_the_old_ones_address_takes_no_paid_row_along` and `a_name_that_passed_to_another_ledger_under_0_6_takes_no_paid_row_along` failed before it.
