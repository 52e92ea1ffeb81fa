# An old image or a restored backup passed for the live history
- **Found by:** the independent test of the copies (case copies/04) and the independent test of the operator's tools
  (operator/17); row 1.6.
- **How it showed:** Copies that all said "sound" held different logs, and a confirmed write was lost when the wrong one
  led.
- **Cause:** A lineage was the disk's identity, which an image that has run alone shares. A restore kept the ballot of
  the empty store that it filled, and so the lineage that this was waiting for.
- **Fix:** A lineage is drawn at random when a store first gets copies. A restore clears the ballot.
- **Test:** `an_image_that_has_run_alone_since_it_was_taken_is_another_history` and
  `a_backup_restored_over_an_interrupted_refill_is_another_history` in crates/copies/tests/copies/histories.rs.
- **Cost:** An image from before `copies set` must be moved aside, even if it has not run since.
