# Large holds kept a ledger closed, and unsent memos broke the listings
- **Found by:** the independent tests of recovery and of suspicions (recovery/05, suspicions/32).
- **How it showed:** A crank passed its limits, again and again. `recovery` blamed the escrow.
- **Cause:** A page of holds counted tries, whatever their legs. Listings and books counted legs, whatever their bytes.
- **Fix:** Each counts a row by its legs or its bytes, whichever weigh more. A ledger's `recovery` shows a trap in its book.
- **Cost:** More pages.
- **Test:** `a_backup_with_many_large_holds_recovers` and `unsent_memos_stop_no_listing_and_no_book` in vats/settlement/tests/settlement/loose_ends.rs,
  which failed before the fix.
