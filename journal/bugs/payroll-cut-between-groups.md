# A payroll that was cut between groups of digits paid a thousandth

- **Found by:** the second independent test of the operator's tools.
- **How it showed:** `1 850`, cut from `1 850 000` yen, was paid.
- **Cause:** The check tried one more digit or a fraction, but never another group.
- **Fix:** With no line break after it, only decimals or a symbol end an amount.
- **Cost:** None.
- **Test:** `no_cut_of_an_amount_is_paid` in crates/cli/src/bank/sheet.rs, which was seen to fail without the fix.
