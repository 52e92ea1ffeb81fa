# A payroll paid 1.00 or 18.00 for 1,850.50

- **Found by:** the independent tests by a new user, of reports and of assumptions (user/03, reports/09,
  assumptions/07).
- **How it showed:** An amount had a comma and no quotes, or the file ended within it.
- **Cause:** Empty surplus cells and missing cells were both passed over.
- **Fix:** A row is refused if joining its cells gives another valid row, if it alone is short, or if the file ends in a
  number that could go on.
- **Cost:** Some sound rows need quotes, or a last line break. A file that is cut between rows pays those that it has.
- **Test:** `a_row_that_could_be_meant_in_another_way_is_refused` in crates/cli/src/bank/sheet.rs.
  It was seen to fail without the fix, on 0.6.0.
