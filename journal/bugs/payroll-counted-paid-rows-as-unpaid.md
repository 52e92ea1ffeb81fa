# A half-paid payroll that was sorted said "Paid 0"

- **Found by:** the independent test by a new user (user/25).
- **How it showed:** It had paid 1,000 of 2,000 rows.
- **Cause:** After 256 unfinished rows it gave up, and counted the rest as unpaid.
- **Fix:** It looks up every row first, and gives up on one payee's bank at a time.
- **Cost:** With the hub away it tries up to 2,048 rows.
- **Test:** `a_half_paid_payroll_counts_the_rows_that_it_does_not_send` in crates/cli/tests/commands/banks.rs.
  It was seen to fail without the fix, on 0.6.0.
