# A payment was shown with a reference that was never paid
- **Found by:** an independent test on real processes, which sent repeats with other terms among bursts, and compared every answer with the ledgers' lines.
- **How it showed:** A payment was in flight when a repeat came with the same payee and amount and another reference. The line had the first's reference. The first call was told `paid_before`, the second `committed`, and `payment` showed the second's for good. That was 4 IDs in 2,500, with no fault. After a bank's `prune`, any such repeat was called committed with its own reference.
- **Cause:** An escrow compares no references, so it calls both committed, and the bank kept the terms of whichever heard first. With lots, the repeat's answer overtakes the first's, which passes through a clerk.
- **Fix:** Only a list's "paid by this try" ends an order by itself. After any other commit the bank waits for the line, and takes the reference from that. With no line left it says `paid_before`. A queued order needs the line only if its ID was also given with another reference.
- **Rejected:** Holding back other terms while an order is pending. A client could then never correct an order that a dead hub has.
- **Cost:** A payment that goes alone asks its own ledger once more. A repeat on the same terms after the bank's `prune` is now `paid_before`, as it was once the escrow had pruned too.
- **Test:** `a_repeat_with_another_reference_at_any_step_is_shown_as_its_line_is` in vats/payments/tests/payments/together.rs, which failed before the fix, and `a_repeat_is_not_called_paid_with_its_own_reference_once_the_bank_alone_has_pruned` in answers.rs.
