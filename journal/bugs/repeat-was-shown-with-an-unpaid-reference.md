# A payment was shown with a reference that was never paid
- **Found by:** an independent test on real processes, which sent repeats with other terms among bursts, and compared every answer with the ledgers' lines.
- **How it showed:** A payment was in flight when a repeat came with the same payee and amount and another reference. The line had the first's reference. The first call was told `paid_before`, the second `committed`, and `payment` showed the second's for good. That was 4 IDs in 2,500, with no fault. After a bank's `prune`, any such repeat was called committed with its own reference.
- **Cause:** An escrow compares no references, so it calls both committed, and the bank kept the terms of whichever heard first. With lots, the repeat's answer overtakes the first's, which passes through a clerk.
- **Fix:** Unless a list says "paid by this try", the bank waits for the line if the ID was given with two references, or if a prune or a restore may have taken an earlier record. It takes the reference from that. With no line left it says `paid_before`.
- **What failed:** The first version asked the ledger after every such commit. Faults send many payments that way. Side by side on a busy machine, `faults-by-name` then used 153 s of CPU against 128, and refused 13% against none.
- **Rejected:** Holding back other terms while an order is pending. A client could then never correct an order that a dead hub has.
- **Cost:** At a bank that has been pruned or restored, a payment that goes alone asks its own ledger once more, unless its line has come. One more pair of runs, with the narrower rule, had 172 s of CPU against 145 and a recovery of 16.6 s against 2.1, with the difference after the restores. A bank that prunes was not measured. What 0.6 paid from a split-off account has no line here, so its reference goes unchecked. A repeat on the same terms after the bank's `prune` is now `paid_before`, as it was once the escrow had pruned too.
- **Test:** `a_repeat_with_another_reference_at_any_step_is_shown_as_its_line_is` in vats/payments/tests/payments/together.rs, which failed before the fix, and `a_repeat_is_not_called_paid_with_its_own_reference_once_the_bank_alone_has_pruned` in answers.rs.
