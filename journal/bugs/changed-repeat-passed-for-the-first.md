# A restored escrow mixed a repeat up with the settlement that was paid
- **Found by:** the independent test of money (cases money/03, 05, 09 and 70, and leads/13; row 1.10), and the witness (a
  paid repeat that stayed pending across a cut).
- **How it showed:** A repeat with its legs five times over was "committed". One in another order made `adjust` apply a leg
  twice. One with another payee, or whose entries were pruned, was listed so that the manual's rule made money or called it
  refunded. Large repeats swamped the ledger.
- **Cause:** The verdict was pieced together from the refusals of single reserves. Any number of legs could match one entry,
  at any place, by a search of all the ID's entries for each leg, and a repeat kept its new holds.
- **Fix:** A repeat releases whatever it has reserved, and asks each ledger once, by `recall`, what it has of the ID. It is
  committed, with its legs in their first order, only if they match one for one. Anything else is refused and forgotten.
- **Test:** `a_repeat_whose_legs_are_not_one_for_one_those_that_were_paid_is_refused` and
  `a_paid_repeat_is_committed_though_one_of_its_reserves_was_withdrawn` in vats/settlement/tests/settlement/repeats.rs;
  `a_repeat_with_its_legs_in_another_order_does_not_pay_again` in once.rs; `a_pruned_id_cannot_pay_twice_by_any_route` in
  back_office.rs; `the_repeat_of_a_large_settlement_costs_its_ledger_few_look_ups_for_each_leg` in cost.rs.
- **Cost:** A forgotten ID's repeat asks every connected ledger, and takes 10 s if one is cut off. It is refused until its
  own ledgers are upgraded from 0.4.
