# A payment was taken for a payroll's row
- **Found by:** an independent test of the fixes to money, before any release had it.
- **How it showed:** With `may_wait`, `rent/1798761600000000` was paid, and the next month's `rent/1801440000000000` to the same payee failed as `paid_before`.
- **Cause:** To keep 0.6's `payroll` command from paying twice, `pay` took every ID that ends in a slash and 16 hexadecimal digits for a row. A time in microseconds has that form.
- **Fix:** That command's digits are a digest of the kernel, the payer and the payee, so the bank works it out, and takes only an ID that has it.
- **Cost:** One hash, for an ID of that form.
- **Test:** `a_payment_whose_id_only_looks_like_a_rows_is_no_row` in vats/payments/tests/payments/payrolls.rs, which failed before the fix. `a_row_of_0_6_has_the_id_that_its_command_gave` has two IDs from the released program.
