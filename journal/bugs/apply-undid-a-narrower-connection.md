# `apply` replaced a connection that had been narrowed by hand, unasked
- **Found by:** an independent test.
- **How it showed:** A hub had connected a bank with a narrower mandate of another name. `apply` at the bank, with no `--yes`, let it debit every account again.
- **Cause:** Any hub that did not use the file's mandate was taken for one that had never connected.
- **Fix:** If the ledger lists that hub under another mandate, `apply` asks first.
- **Test:** The edit `Narrow` of the same seeded test as [this](apply-missed-what-came-back.md).
- **Cost:** One more listing in each `apply` at a bank.
