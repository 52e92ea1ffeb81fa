# A closed window had no currency for a disconnected ledger

- **Found by:** the independent tests of a user's tasks (user/07) and of reports (reports/10).
- **How it showed:** Its positions in euros did not sum to zero.
- **Cause:** The hub took currencies from the list of connected ledgers.
- **Fix:** It asks the escrow for the currency of each name in the window.
- **Cost:** None.
- **Test:** `a_disconnected_ledger_keeps_its_currency` in vats/payments/tests/payments/windows.rs, which was seen to
  fail without the fix.
