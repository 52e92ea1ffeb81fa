# A reference became a formula under another separator

- **Found by:** the independent test of assumptions (assumptions/08).
- **How it showed:** `Rent;=1+1` gave the cell `=1+1` when a statement with commas was split at semicolons.
- **Cause:** A quote counts only at the start of a cell.
- **Fix:** A sign after any separator or line break gets an apostrophe too.
- **Cost:** None.
- **Test:** `text_stays_text_in_a_spreadsheet` in crates/cli/src/bank/statement.rs.
  It was seen to fail without the fix, on 0.6.0.
