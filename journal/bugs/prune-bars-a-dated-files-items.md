# A prune bars the waiting items of a dated file
- **Found by:** the test of suspicions (suspicions/17).
- **How it showed:** An item that had waited for longer than `keep_for` ended as `too_old`, though it was never paid.
- **Cause:** All items have their file's date, so to forget one raises the floor past the rest.
- **Fix:** None was tried. The escrow could spare an open file, but the payer's ledger has a floor too, and knows of no file. That needs a new message.
- **Test:** `known_issue_a_prune_bars_the_waiting_items_of_a_dated_file`.
