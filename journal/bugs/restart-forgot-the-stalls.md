# Each restart let clients add to the backlog of a stalled kernel (W13, W52)
- **Found by:** simulator seeds with three copies and the slowest disk. Of 17 prone ones, one failed at 53c2ba48 and three at 8417f7a7.
- **How it showed:** A quick vat shed a call that had waited 30 s, or an audit was unanswered after 60 s.
- **Cause:** The door refuses calls while the vats have a queue and the kernel has stalled lately. That memory ended with each boot, and those seeds change their leader about once a second.
  Every new leader took a hundred calls or so before its first stall, and each led to more. The faults so left up to 1,000 tasks for a disk that clears 40 a second beside a refill.
  The work on speed only moved this among seeds.
- **Fix:** Two rules.
  - The store records whether the kernel has stalled lately, and a boot begins with that.
  - A stall does not count towards shedding at a vat whose cranks are quick and light. A refusal takes as much of a checkpoint as such a crank, so it would reach the next call no sooner.
- **Tried,** on 39 prone seeds, all with the second rule. The times are from the heal.

  | Rule | Most tasks at the heal | Longest wait at a vat | Longest to settle | Mean |
  |---|---|---|---|---|
  | No other | 979 | 35 s | Over 60 s | |
  | The door refuses past 64 tasks, and not 256 | 790 | 35 s | 59 s | |
  | And peers wait once 16 are behind a cold row | 965 | 38 s | 60 s | |
  | The same, past any task, and as soon as checkpoints are behind | 895 | 29 s | 40 s | 15 s |
  | **Every boot begins as stalled** | 354 | 27 s | 31 s | 15 s |
  | And peers wait | 598 | 19 s | 34 s | 15 s |
  | And the door refuses past 32, as soon as checkpoints are behind | 209 | 11 s | 19 s | 12 s |

  The last would refuse many more payments at a real kernel that is only briefly behind. Putting checkpoints ahead of the refill was not tried, since it [trades safety for time](refill-slows-a-backlog.md).
  With the chosen rules, 149 prone seeds pass, of which 130 were new. The slowest settles in 34 s.
- **Wrong guesses:** that the door's threshold was too high, and that peers filled the queues. No threshold helped while each boot began with none.
- **Cost:** One byte in an existing row, which earlier releases pass over. For 5 s after a boot that follows a stall, clients are refused while over 256 tasks wait. A light call that would have been shed now waits for its turn.
- **Test:** in lab/sim/tests/scenarios/overload.rs, `a_kernel_that_keeps_restarting_remembers_that_checkpoints_hold_it_up`, whose queues grew to 3,600 without the fix and 650 with it, and
  `stalls_make_a_quick_vat_shed_only_calls_that_write_much_more_than_a_refusal`. Both failed without their rule. `seeds_with_the_slowest_disk_settle_in_time` now has all 20 prone seeds, and expects no failure.
