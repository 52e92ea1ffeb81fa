# A repeat that no ledger had compared looked committed
- **Found by:** reading the try's state machine.
- **How it showed:** It had not yet. If the payer's ledger had paid the ID and the payee's was lost, the error's data was a committed status, whatever the repeat's legs.
- **Cause:** That error was meant for a repeat with a `when` whose legs had been compared, and nothing checked that they had.
- **Fix:** Such a repeat is `under_way`. A try whose client has had an error never comes to an outcome.
- **Test:** `a_repeat_whose_payees_ledger_is_lost_before_it_can_be_asked_is_not_called_committed` in vats/settlement/tests/settlement/elsewhere.rs.
- **Cost:** None.
