# A lying holder decided a promise that was nested over three links

- **Found by:** the independent check (case peers/91).
- **How it shows:** a member that holds a promise passes its own under the same name. An honest kernel relays both inside other
  promises' values, under one alias, and the receiver takes the real one for the liar's.
- **Cause:** past two nested relays, copies are merged by their origin's name, which every holder knows.
- **Tried:** three rules, in the simulator. Each stops the liar. Each also makes an honest ladder of promises cost twice as much with
  every rung: about 25 million entries at 61 kernels, with no fault and no liar. That would fill kernels for good, so none was kept.

  | Rule | Entries for 15 promises that hold each other | For a ladder of 12 rungs |
  |---|---|---|
  | Merge by origin, as 0.5 does | 155,652 | 2,246 |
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

- **Fix:** the first half of the last idea, and only from the depth at which copies were merged. Such a promise is sent *dormant*, and its outcome is
  relayed along its own chain when something asks. So nothing is merged, and only programs cause copies.
  - Its sender must hold it meanwhile. A row among the answers would be a root, and a cycle through it would never be collected. So the hold is a
    *parcel*, an ordinary export, which drops, audits and traces already cover.
  - The parcel is not handed off to later takers. They may have no link to its home, and a relay is trusted already.
  - Waking it by an ordinary call to the parcel was the first plan. A lost relay would then have made the promise *did not run*, though it may be the result
    of a call that ran. Hence the entry `Open`.
  - A returning promise used to be taken for the one that its kernel has. That was safe because the peer's copy kept the same objects alive. It does not keep
    the same parcels alive, so one that holds promises now stands in only while a root holds it. This was found by reasoning, and has no test.
  - Version 2 cannot say it, and no stateless translation exists. So a pair stores the version that it last spoke, and may not go back.
  - The first version never ended if a promise that holds itself went on to a peer of version 2, or to one that had yet to connect. Relaying a dormant copy at once
    roused it, and its value held the next. A random seed found that. Version 2 is now given one copy of each origin, and an unknown peer is sent it dormant.
- **Test:** `a_holder_cannot_decide_a_promise_that_is_nested_over_three_links` in lab/sim/tests/scenarios/nonsense.rs, the ladder and the
  fifteen promises in prior_art.rs, and dormant.rs.
- **Cost:** such a promise takes a round trip for each relay when it is first used, and needs those relays' disks until then.
- **Left:** a link with a kernel of 0.5 at either end merges as before.
