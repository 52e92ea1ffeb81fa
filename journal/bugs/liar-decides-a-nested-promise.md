# A lying holder decides a promise that is nested over three links (open)

- **Found by:** the independent check (case peers/91).
- **How it shows:** a member that holds a promise passes its own under the same name. An honest kernel relays both inside other
  promises' values, under one alias, and the receiver takes the real one for the liar's.
- **Cause:** past two nested relays, copies are merged by their origin's name, which every holder knows.
- **Tried:** three rules, in the simulator. Each stops the liar. Each also makes an honest ladder of promises cost twice as much with
  every rung: about 25 million entries at 61 kernels, with no fault and no liar. That would fill kernels for good, so none was kept.

  | Rule | Entries for 15 promises that hold each other | For a ladder of 12 rungs |
  |---|---|---|
  | Merge by origin, as now | 155,652 | 2,246 |
  | Never merge | 48,829 in the first 5 s | 97,994 |
  | Never merge, but use a copy that came straight from the origin | 5,470 | 97,994 |
  | That, and merge chains that have the same set of kernels | 5,468 | 97,994 |

- **Why no rule for aliases can do it:** any two of a ladder's chains differ by a kernel, which may be the liar. A relay's lie looks
  like the truth to those after it. So a rule that merges two of them lets a liar decide the other, and one that merges none needs
  2^rungs promises. Asking the origin fails too: it forgets a promise that has settled, and may have lost its disk since.
- **Worked out, and not built:**

  | Idea | Why not |
  |---|---|
  | Take a resolution only from the decider's link | That is the rule already. The honest relay is that link for both copies. |
  | The origin signs the outcome | The liar still withholds it, takes the calls that are pipelined to it, or says that a relay lost its disk, which no origin can sign. |
  | The origin gives each first taker its own name | It stops this test's liar, and not one that is further down the same chain. |
  | Merge only settled promises, by a hash of their values | It is sound, but a ladder that is resolved from the top is copied while it is pending. |
  | Reject a promise past so many nested relays or copies | Honest holders then see two outcomes, and a liar can use up the copies. |
  | Send a nested value only when a program asks, or hand it off like an object | Each is sound, and a new protocol. A value that has settled would then need its relays' links and disks for as long as it is held. |

- **Test:** `known_issue_a_holder_decides_a_promise_that_is_nested_over_three_links` in lab/sim/tests/scenarios/nonsense.rs. A fix must
  also pass `a_ladder_of_promises_over_many_kernels_is_not_copied_along_every_path` in prior_art.rs.
