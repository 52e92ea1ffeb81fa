# A restored statement shows an overdraft that never was
- **Found by:** the last independent check of clients' records.
- **How it showed:** A debit came before the older credit that funded it, in 155 lines of ten records. Both judges skip that claim for a restored ledger.
- **Cause:** Lines are put back book by book, and not merged by their times.
- **Fix:** [A recovered line](../recovered-lines.md) has no running balance.
- **Test:** `a_restore_shows_no_balance_that_an_account_never_had`.
