# A rebuilt ledger opened with no currency, or another
- **Found by:** the independent tests of recovery and of a first user (recovery/20, user/18).
- **How it showed:** It opened, and settled against euros.
- **Cause:** Only a currency that came by an upgrade was logged.
- **Fix:** The start, or the first upgrade, logs it. A replay adopts it, and stays closed if the ledger has another. An escrow gives no book to a ledger that it
  knows in another currency.
- **Cost:** One act in the log.
- **Test:** `a_rebuilt_ledger_opens_only_in_the_currency_of_the_lost_one` in vats/settlement/tests/settlement/gate.rs, which failed before the fix.
