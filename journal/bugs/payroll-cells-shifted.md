# A payroll paid 70,311.00 for a row of 86.40

- **Found by:** an independent test of faults that other systems' users report (reports/01 and 06).
- **How it showed:** With a space after each separator, a quoted reference became three cells, and one of its numbers stood under `amount`. It exited with 0.
  A summary with a column `Amount` was also taken for the header.
- **Cause:** The `csv` crate reads any text somehow, and rows could have any width. Three earlier fixes each added a guard for one shift.
- **Fix:** One grammar with no lenient case, and exactly one cell for each heading. The header is the first row with all the columns that are needed.
- **Rejected:** Refusing any row that another grouping of its cells makes another payment. That refuses `to,name,amount,staff number`, which is an ordinary export.
- **Cost:** Rows that leave out their last empty cells, or add some, are refused with that reason. A row with both a separator outside quotes and as many cells left out is valid CSV, and is read as that.
- **Test:** crates/cli/src/bank/sheet/generated.rs saves 3,000 payrolls of known meaning well, with three kinds of slip, and cut at every byte. All three of its tests failed without the fix.
