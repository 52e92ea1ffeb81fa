# A bank's `currency` was ignored if its ledger was also listed as a vat
- **Found by:** an independent test.
- **How it showed:** Two such banks had no currency, so yen were paid out as euros, one for one. `apply` exited with 0.
- **Cause:** A listed vat was taken as it stood, and nothing else read `currency`.
- **Fix:** A listed vat with no `args` gets those of its hub or bank, and a ledger's that name another currency are a mistake in the file.
- **Test:** `a_ledger_that_is_also_listed_as_a_vat_has_its_banks_currency`.
- **Cost:** `apply` waits at a ledger that was deployed so, until an upgrade gives it its currency.
