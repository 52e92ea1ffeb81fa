# `pay` dropped a `name` within `to`, and paid

- **Found by:** the independent test of clients and shipped vats.
- **How it showed:** The account was another holder's.
- **Cause:** A payee allowed unknown fields.
- **Fix:** It refuses them.
- **Cost:** None.
- **Test:** `a_name_within_an_account_is_not_dropped` in vats/payments/tests/payments/aliases.rs, which was seen to
  fail without the fix.
