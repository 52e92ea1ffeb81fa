# `apply` replaced a connection that had been narrowed by hand, unasked
- **Found by:** an independent test.
- **How it showed:** A hub had connected a bank with a narrower mandate of another name. `apply` at the bank, with no `--yes`, let it debit every account again.
- **Cause:** Any hub that did not use the file's mandate was taken for one that had never connected.
- **Fix:** If the ledger lists that hub under another mandate, or no longer lists one that had the bank, `apply` asks first. The first fix lacked the second half, so revoking the narrower mandate let the hub back in.
- **Elsewhere:** `join --hubs` always made the mandate `hub`, so a bank whose own had another name got a second one, and twice its limit. It now changes the one that the hubs have (`join_limits_the_mandate_that_the_hubs_have_whatever_its_name`).
- **Test:** The edit `Narrow` of the same seeded test as [this](apply-missed-what-came-back.md).
- **Cost:** One more listing in each `apply` at a bank.
