# A payroll paid `kr.500` as 0.50

- **Found by:** the independent test of assumptions (assumptions/06).
- **How it showed:** It exited with 0.
- **Cause:** The abbreviation's full stop was left when the symbol was taken off.
- **Fix:** After a symbol or a code, a mark needs a digit before it.
- **Cost:** `$.50` is refused.
- **Test:** `an_amount_is_read_exactly_or_refused` in crates/cli/src/bank/amount.rs.
  It was seen to fail without the fix, on 0.6.0.
