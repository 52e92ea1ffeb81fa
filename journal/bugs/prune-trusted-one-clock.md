# A prune under a fast clock made backups useless
- **Found by:** the check of clients' records (record/09).
- **How it showed:** A ledger restored from a fresh backup stayed closed.
- **Cause:** The five days were counted by the wall clock alone.
- **Fix:** A party notes the least lead of its wall clock over its steady one as tries end, and prunes by the earlier of the two.
- **Cost:** One row is read each second. A clock that was behind, or an uncounted outage, puts pruning off by up to ten days.
- **Test:** `a_prune_deletes_no_settlement_on_the_wall_clocks_word`, which failed before the fix.
