# A customer paid an agreed exchange's leg to itself

- **Found by:** the independent test of banks (banks/17).
- **How it showed:** The bank lost 550 USD and got no euros, where one hook screened two ledgers in EUR.
- **Cause:** An agreed leg had only a currency and an account.
- **Fix:** A leg has a `ledger`, which must be the caller. Each ledger tells its hook what it screens, so a leg with
  none means the only ledger that fits, and is declined if there are several. Noting ledgers as they propose would not
  do: the bank's own never proposes in this case.
- **Cost:** A ledger that called `screen` before its hook was deployed or upgraded must call it again.
- **Test:** `an_agreed_leg_cannot_be_paid_at_another_ledger_of_its_currency` in
  vats/payments/tests/payments/screening.rs, which was seen to fail without the fix.
