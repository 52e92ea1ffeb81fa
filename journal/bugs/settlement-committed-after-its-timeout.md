# A settlement committed after its timeout, or timed out before it
- **Found by:** the independent tests of admitted faults and of the operator's tools (admitted/08, admitted/30, operator/13).
- **How it showed:** After a long failover or a move, an escrow committed a settlement whose time was long up. At a clone of its machine, it refunded one that had an hour left.
- **Cause:** The steady clock stood still through an outage that it could not measure, and no vat could tell. A clone's clock has the original's name, so its reading was believed.
- **Fix:** Each boot stores the most that the clock may have missed, which `Moment::uncounted` gives. A follower bounds it by its own clock. A machine's clock counts only as far as the wall clock bears it out.
  An escrow drops a try that may be late, which leaves its ID unused.
- **Cost:** One host call in each crank that commits. After a reboot, a move or a restore, settlements that were undecided get `busy`, to be repeated. A wall clock that is set back during a restart, by less than its length, makes spans that much late.
  The escrow's module needs a kernel of 0.7.
- **Tests:** `a_settlement_does_not_commit_after_an_outage_that_its_kernel_could_not_measure` and its neighbour in vats/settlement/tests/settlement/settling.rs, seen to fail without the fix.
  `a_failover_leaves_no_more_doubt_than_the_time_between_reports_though_the_followers_were_paused` and `an_open_settlement_commits_after_a_failover_to_a_machine_with_another_clock` show that a quick failover refuses nothing.
  The judges of the witness and the drill allow this error during a fault of the escrow's own kernel; the witness also does with copies and a timeout under a second.
