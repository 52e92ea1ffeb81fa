# A payroll paid a respelt payee twice, if its bank was restored while the row was pending
- **Found by:** the independent test of ledgers.
- **How it showed:** A row to an alias waited for its screening. After a restore the file was sent with the account's number, and both rows were paid.
- **Cause:** A row's claim on its payee was in no note, and only a line rebuilt it.
- **Fix:** A pending row is a note, and leaves only once the directory has that. A restored bank presumes that it was sent. A second note frees the payee of a row that did nothing.
- **Cost:** Payrolls need the directory. Each row takes a round trip there, and a note that is kept. If a restore loses the second note, the row stays `pending`, and blocks its payee's other rows, until it is sent again.
- **Test:** `a_row_that_is_pending_in_a_restore_is_not_paid_again_under_another_spelling` in examples/payments/tests/payments/payrolls.rs, which failed before the fix. The other two there guard the fix, and passed before it.
- **Left:** A pending row of 0.6 has no claim, even with no restore. Claiming the stored orders at the upgrade failed, since 0.6 keeps such a row only in its open call. Still to try: take that call over as `pay_row`.
