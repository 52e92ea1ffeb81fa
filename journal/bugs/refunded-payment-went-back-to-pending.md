# A repeat changed what a bank said of a refund that it had forgotten
- **Found by:** the independent test of settlement.
- **How it showed:** After a prune or a restore, a repeat with the hub down made the payment `pending`. A repeat on other terms took the refund, and the first terms were then `id_used`.
- **Cause:** `payment` ignored the ledger's word while the hub had yet to answer. Terms that no escrow had compared counted as the ID's.
- **Fix:** An ID that the ledger has ended is never `pending`: the hub is asked. Other terms than those of a `refunded_before` get that error, and so does a repeat to an unknown bank, which is not stored.
- **Cost:** That `payment` waits up to 70 s for the hub, and is `unavailable` without it.
- **Test:** `a_refund_stands_through_a_repeat_that_the_hub_has_yet_to_answer`, which failed before the fix, and `a_repeat_on_other_terms_does_not_take_a_forgotten_refund_from_the_first`, whose steps gave `id_used` before it.
- **Left:** Once the escrow has pruned the terms too, nothing tells a true repeat from another. Either is `refunded` with the code `refunded_before`, and shows its own terms.
