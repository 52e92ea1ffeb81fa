# A payroll paid a respelt payee twice, if its bank was restored while the row was pending
- **Found by:** the independent test of ledgers.
- **How it showed:** A row to an alias waited for its screening. After a restore the file was sent with the account's number, and both rows were paid.
- **Cause:** A row's claim on its payee was in no note, and only a line rebuilt it.
- **Fix:** A pending row is a note, and leaves only once the directory has that. A restored bank presumes that it was sent. A second note frees the payee of a row that did nothing.
- **Cost:** Payrolls need the directory. Each row takes a round trip there, and a note that is kept.
- **Test:** `a_row_that_is_pending_in_a_restore_is_not_paid_again_under_another_spelling` in vats/payments/tests/payments/payrolls.rs, which failed before the fix. The other two there guard the fix, and passed before it.
