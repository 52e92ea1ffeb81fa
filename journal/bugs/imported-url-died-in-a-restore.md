# A URL from `ref import` died in a restore, though its vat could give it again
- **Found by:** the test of [another fix](apply-missed-what-came-back.md).
- **How it showed:** A file gave a bank's `payer`, and the operator imported it to get its URL. After a restore that URL was unknown, unless `url pin` had been run on it too.
- **Cause:** An import makes a URL that is pinned from the start, and only the step from a lease to a pin listed a deed.
- **Fix:** An import lists it too.
- **Test:** `GiveAndRestore`, as above.
- **Cost:** Such an import may wait for a read of the disk.
