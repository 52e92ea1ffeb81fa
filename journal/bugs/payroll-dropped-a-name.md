# A payroll dropped the name beside an account's number

- **Found by:** the independent test by a new user (user/06).
- **How it showed:** A mistyped number paid a stranger, with no word of the name.
- **Cause:** Only an alias has a name, so the command left it out.
- **Fix:** Such a row is refused without `--unchecked-names`. Ignored columns are named.
- **Cost:** Such files need the flag.
- **Test:** `a_row_that_could_be_meant_in_another_way_is_refused` in crates/cli/src/bank/sheet.rs.
  It was seen to fail without the fix, on 0.6.0.
