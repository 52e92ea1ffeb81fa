# A payroll's failed row stayed `pending` after a restore
- **Found by:** reading the fix for restored payrolls, and the last independent test of money, whose row had never left.
- **How it showed:** Other rows for its payee got `under_way` until it was sent again.
- **Cause:** The restore lost the note that the row had done nothing, and only another sending could show that.
- **Fix:** `payment` and a rival row ask the ledger and then the hub, which answers as for a transfer but begins none. A row that neither has is forgotten.
- **Cost:** Up to 4 s for such a call while the hub is away. A row that is in doubt at an earlier hub must still be sent again, since that hub may yet pay it.
- **Test:** `a_failed_row_frees_its_payee_though_a_restore_loses_its_last_note` in vats/payments/tests/payments/payrolls.rs, which failed before the fix. `a_row_that_never_left_frees_its_payee` was written after it.
