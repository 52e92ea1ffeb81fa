# One checkpoint waited for all that overdue merges were owed

- **Found by:** two simulator tests that failed once the record of actions changed what the store holds.
- **How it showed:** a call waited 8,283 ms beside a refill, against a limit of 2,000. Another waited 6,075 ms under overload, against 5,000.
- **Cause:** one heavy checkpoint earned 27 steps of an overdue merge, and all came before the next checkpoint.
- **Fix:** the debt is carried while a merge is overdue, and each checkpoint waits for a sixth of it, or all on a full disk.
  Under steady load merges get as many steps as before, about five checkpoints later.
- **Tried:** each share on seeds 1 to 30. A sixth is small enough for the overload, and keeps dead rows for less long than the smaller ones.

  | Share | Overload: seeds over 5 s | Refill: seeds over 2 s | Refill: worst wait | Refill: the test's seed |
  |---|---|---|---|---|
  | All, as before | 2 | 4 | 12,989 ms | fails |
  | 1/4 | 0 | 6 | 6,184 ms | passes |
  | 1/6 | 0 | 5 | 5,913 ms | passes |
  | 1/8 | 0 | 4 | 4,007 ms | fails |
  | 1/16 | 0 | 3 | 4,692 ms | passes |

- **Still open:** beside a refill the worst wait is halved, but waits over 2 s are no rarer, so that test's seed passes partly by luck.
  And the door still needs three stalls to find an overload, whatever makes them long. Each has a `known_issue_` test.
- **Test:** `a_leader_makes_checkpoints_while_it_sends_one_to_a_copy`, `a_kernel_held_up_by_checkpoints_soon_refuses_lasting_overload` and
  `overdue_merges_do_not_put_off_the_refusal_of_an_overload`, in lab/sim/tests/scenarios/overload.rs.
