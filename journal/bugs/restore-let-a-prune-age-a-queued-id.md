# A prune straight after a restore made a queued payment `too_old`
- **Found by:** reading the fix for pruned queues.
- **How it showed:** The payment was refused when its funds came.
- **Cause:** The ledger's mark that spares the ID was in no log. The bank set it again only after the ledger had opened.
- **Fix:** The mark and its end are acts of the ledger's log, so it is back before any prune.
- **Cost:** Two acts for each queued payment with a dated ID.
- **Test:** `a_prune_straight_after_a_restore_spares_a_queued_id` in vats/payments/tests/payments/queues.rs, which failed before the fix.
