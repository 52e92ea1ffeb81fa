# Beside the modules and records of 0.3, IDs paid twice and legs went missing
- **Found by:** the independent test of money and the check of its leads (cases money/04, 06, 13, 15, 16 and 21, and
  leads/02, 03 and 29; row 2.1).
- **How it showed:** An old ID was paid again by a replacement or a restored escrow. `adjust` skipped a leg for a pruned old
  line. `outcomes` left out old legs. An old teller could move any money, and an old desk took a client's own ledger.
- **Cause:** The modules worked with those of 0.3, which keep no marks, and compared reserves with old lines only after an
  escrow had been seen to be lost.
- **Fix:** That support is gone: an upgrade revokes old tellers, every desk takes only tellers, and `connect` refuses an old
  ledger. Every reserve is compared with old lines, at any place, and their accounts and amounts outlast pruning. An old
  record is listed once it has an outcome, and a filter lists legs with no ledger's name as `unplaced`. An old hold has no
  time.
- **Test:** `old_tellers_desks_and_ledgers_take_part_in_nothing_new_and_what_had_begun_ends`,
  `an_heir_does_not_pay_an_old_id_again_in_any_order_while_the_lost_escrow_is_not_missed` and
  `a_pruned_old_line_does_not_pass_for_another_escrows_leg` in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** Clients of 0.3 cannot settle between a ledger's upgrade and their new tellers. A ledger that has unnamed legs
  makes two more look-ups for each reserve, and declines another escrow's leg with the same ID, account and amount.
