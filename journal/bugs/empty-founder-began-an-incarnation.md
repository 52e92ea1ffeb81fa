# A founder that started without its store began an empty incarnation
- **Found by:** the independent test of the copies (case copies/12; row 1.6).
- **How it showed:** While its new copies were being filled, copy 1 started with its volume missing, elected itself and
  ended the incarnation.
- **Cause:** It took the lineage from two copies that had no entry yet, and was the only voter of an empty log.
- **Fix:** Only entries bear a lineage out. An empty store takes one from a copy that has entries, gives it up when none
  has any, and never joins while it is empty unless it founded the log on request.
- **Test:** `a_founder_that_starts_without_its_store_leads_no_empty_kernel` and
  `copies_that_were_being_filled_take_a_restored_backup_without_a_restart` in crates/copies/tests/copies/histories.rs.
- **Cost:** None.
