# A prune barred the waiting items of a dated file
- **Found by:** the test of suspicions (suspicions/17).
- **How it showed:** An item that had waited for longer than `keep_for` ended as `too_old`, though it was never paid.
- **Cause:** All items have their file's date, so to forget one raised the floor past the rest.
- **Fix:** The payer's ledger notes which runs of a file's items it has forgotten, and bars only those. The escrow spares a file that it took in time.
- **Cost:** One row for each run, for ever. An ID that ends in a slash and a number counts as an item.
- **Test:** `a_prune_bars_only_the_items_of_a_dated_file_that_it_forgets`, which failed before the fix.
