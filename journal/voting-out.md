# Voting out one of three copies

## The problem

With one machine dead, a crash of a second copy stopped the kernel until an operator came, though two intact disks were running. A site can be down for a day, and processes do crash in a day.
[No rule for three voters cures that](bugs/crash-beside-a-dead-machine.md) and also lets a copy that was cut off stand in for a second that dies, and also allows one disk to be rolled back.

## Options

| Option | Gives up |
|---|---|
| Wait for `force-join`, as before | Service after a crash, until someone comes and vouches for a disk |
| Trust the disk after a crash | The promise that one disk may be rolled back |
| [Four copies](four-copies.md) | A machine and a site. It stays the answer for those who have them. |
| **Vote the silent copy out** | Service if a second copy is lost before the first has returned and caught up |

The last was chosen. A copy that has been silent for a minute is more likely dead than cut off, and a crash is more common than a second lost machine. What is given up was thought to cost time and never a record, which [was wrong](bugs/two-voters-guessed.md). An empty store under the lost copy's number ends the wait.

## How

- **It becomes a learner,** and is not removed. The log's format stays, 0.7 applies that change as it is, and the rule that promotes a newcomer takes it back, under a leader of either release.
- **Both others must have missed it.** If only the leader's link is cut, the other two can still elect each other. A copy of 0.7 never says that it has missed one, so none is voted out beside it: it would gain nothing.
- **A restarted voter goes on at the other's word,** if the more recent of their two logs leaves just those two voters. Either disk may be old, but then the other has every change that two voters committed.
  The change's repeat must be committed, or in both logs. The change alone may have been committed by the leader and the third copy, which could then still be elected with a vote that is later forgotten.
- **It waits 3 s for the third if the other has restarted too,** as one of four does, in case both disks have gone back.
- **A pledge that a learner keeps counts for nothing.** A pledge is safe only because the next process must meet its keeper.

## What went wrong on the way

The first design stopped for good in 2 of 400 seeds that strike around the two changes. The leader lost its disk while it was taking the third copy back. That copy had the longest log, and might have helped to confirm it, but did not know that it could stand.
The same could already happen whenever a newcomer was promoted.

| Cure | Why not |
|---|---|
| Leave that copy out of the floor | The leader may have counted its acknowledgements |
| Have the leader not count them until it knows that it votes | A leader of 0.7 would |
| Let it stand by a change that is not known to be committed | It could then commit that change without the second voter, on whose log the rule above rests |
| Hold records between the change and its repeat | A new leader's first entry still comes between, and every return would stall calls |
| **It lends the end of its log to a voter** | Chosen. The loan must also say what is committed, or the voter could stand by members that are two changes old. |

Harsher seeds then stopped it twice more, again with no record lost:

- The voter had an unconfirmed end of an earlier term, so nothing could be added to its log (4 of 400). A loan now replaces such an end, as a late message of the later leader's would.
- The third copy came back just in time to commit its own demotion in place of a slow voter, and had checkpointed what that one lacked (2 of 2,600). It is now sent no entries while that change is pending.

A loan needs the entries to be in the lender's log. No seed has since found a case in which they are not, but that is no proof.

Three seeds in 400 lost a record or stopped when a copy was resumed from a snapshot of its memory from before the vote had taken hold, and the second copy crashed at that moment. The third had been out of touch since the snapshot.
That is [the known limit of three voters](bugs/copy-resumed-from-a-snapshot.md), so the test crashes the second copy only beside later snapshots.

## Evidence

| Test | Result |
|---|---|
| The copies' world: crashes, cuts, pauses, empty and old disks around both changes | 6,000 seeds pass |
| A copy resumed from either side of either change | 6,000 pass |
| The three older mixes of faults, with a vote after 0.6 s | 600 of each pass |
| The simulator, from seed 4,000,000,000 | 1,050 pass, with 1,957 votes and 457 disks lost beside a copy that was voted out |
| Real processes beside 0.7, by a script that is not kept | It returns and is taken back; it wakes as a deposed leader; it leads the two and takes the third back; none is voted out beside it. The simulators cannot run 0.7. |
| `two-sites` at 300 settlements a second, and not its 24,000, once each | Before: 22% refused, and no commit for 34 s after a restart. After: none refused, and commits 0.66 and 0.56 s after the restarts. Every invariant held in both. |

Tests fail if a restarted voter trusts only its own log or only the other's, if the repeat is not required, if a learner's pledge counts, if nothing is lent, or if the third copy is sent its demotion.

The simulator's new fault at first also struck the copy that was voted out. One seed so emptied two disks within 250 ms, while that copy was being taken back, and the kernel waited, as it must beside two empty stores. The fault now strikes only a voter.

## What an independent test found

- **The resumed copy's losses do not need the vote.** With the second copy also crashed beside early snapshots, 8 of 639 seeds lost a record or stopped. Four of them fail at the same timing with no vote,
  and the other four at nearby timings. None loses a record while the third copy stays away. That limit of three voters is wider than was written: the copy that holds the record need only have restarted.
- **One loss is new, and takes two disks.** If both voters' disks go back to a time when the third was voted out, or one does and the other is emptied, they wait only 3 s for it. If it is later than that,
  what was confirmed since is lost (30 of 30 seeds each, and none with no vote). Three voters waited for it. The two cannot tell this from a power cut beside a dead third, in which they are meant to go on.
