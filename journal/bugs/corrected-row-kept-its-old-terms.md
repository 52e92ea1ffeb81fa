# A corrected payroll row kept its old payee and reference
- **Found by:** the last independent test of money.
- **How it showed:** A row that had never left was sent on other terms. Its new payee was paid again under another spelling, or it was reported with the old reference.
- **Cause:** The stored row was kept, while the new one was sent.
- **Fix:** A row leaves only on its stored terms. Other terms take their place once the ledger and the hub show that those did nothing, and get `under_way` until then. A pending payment that its line ends takes that line's reference.
- **Cost:** Two round trips to repeat a pending row.
- **Test:** The two `a_corrected_row_` tests in vats/payments/tests/payments/payrolls.rs, which failed before the fix.
