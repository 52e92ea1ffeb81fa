# Floods that a kernel starts by itself

## The problem

The supplied workloads never use `release_at_s` or `drop_standing` at scale, so we wrote two that do, on six kernels:
[release-storm](../workloads/release-storm.toml), in which 60,000 holds fall due at one moment, and
[drop-storm](../workloads/drop-storm.toml), in which 1.2 million references are let go at once. Every answer was right.
But swaps that had nothing to do with either waited 0.5 to 5 s, and some were refused.

The scheduler shares one kernel's thread fairly. It did nothing for these, because the waiting was in queues that are
first in, first out: a vat's tasks, the clients' door, and the stream to a peer.

## Holds that fall due together

A timer costs its kernel one crank, and the escrow that it wakes then needs about five more, mostly on the busiest kernel.
So timers could fill the streams several times faster than anyone emptied them.

| Option | Why not, or result |
|---|---|
| A fixed rate for timers | One that suits a swap (2,000 a second) would take a million timers 500 s, and break the 60 s promise. Not built. |
| Wait while the outbox is over some length | No length suits both a 1 ms link and a 40 ms one, and one paused peer would stop every timer. Not built. |
| **Rounds, sized by how long the peer takes to run them** | Chosen. It needs no new message, since an acknowledgement already means that the entry has run. |

A round grows while it takes under 5 ms longer than the quickest, and shrinks otherwise. Three rules keep it from doing
harm. It starts afresh whenever the source runs dry, so a steady trickle of timers is never held. A peer that is 250 ms
late is ignored until it answers. And after 15 s nothing is paced. Timers also run the task that they wake, as peers
do, so they cannot fill a vat's queue.

At first drops stayed paced beyond the 15 s, since no one waits for a drop. But a promise can wait *behind* them: timers
that let go of 1.2 million references, at a peer that took 200 ms to answer, made an unrelated deadline 70 s late. A job
that rejects promises, or a dropped resolver, could be held in the same way. That deadline is now 15.4 s late.

**Rounds alone did not help:** 651 swaps were refused, against 834 without them. A trace of every queue showed rounds
of 16 to 800 entries, as intended, and 8,000 entries waiting from two peers all the same. Those were *answers*. The hub took the three
quiet peers' resolutions promptly, each of those sent a commit to the two busy ledgers, and the ledgers' answers piled up because the
scheduler gave a long queue less time than a short one. The quiet peers' rounds came back quickly, so they grew. Once a
peer with 256 to 4,096 entries waiting was given more time than the short ones, the delay reached the peers that
were causing it, and the bystanders' p99 fell from 2,005 ms to 87. [Scheduling](scheduling.md) has the prices.

### When the least round is too much

For 0.8.0, one run on an idle machine of 32 cores had a p99 of 3,022 ms and refused 2.3%. It had no timeline. Runs on a crowded machine then showed two separate stalls:
this one at the release, and [another before it](#while-the-holds-are-made). Which of them the idle machine met is not known.

At the release, the busiest kernel had up to 5,000 entries waiting. Its clients counted as a crowd, and had as little as 2% of its thread, while its timers had 5 to 7%.
In a trace, rounds sank to their least size of 16 and still took 25 to 100 ms, for a quickest of 10. An acknowledgement covers only the first crank of the several
that a timer sets off, and six kernels each sent the next round at once.

So timers now **rest** after a round that met a queue, for four times its wait there and at most 250 ms. No rest goes past the 15 s. Drops do not rest.

These are the swaps' p99 in the seconds after a release of 40,000, in ms, one range for each run. The machine's load was 105 to 235, and like runs differ several times.

| | Least and worst second | The holds' p50, s |
|---|---|---|
| Before | 962 to 1,986; 1,489 to 3,021; 820 to 4,853; and one that was refusing before the release | 6.0, 6.6, 6.1 |
| **Rests of four times** | 104 to 162; 746 to 2,077; 523 to 920; 240 to 467 | 3.8, 9.8, 8.0, 8.5 |
| Of twice | 522 to 737 | 7.4 |
| Clients are no crowd during a flood | 4,246 to 6,117 | 8.1 |
| That, and rests of twice | 678 to 881 | 8.1 |

In the model of its test, the peer's queue falls from 128 ms to 19, and 13% fewer timers run. That is the price: on a starved machine a flood reaches its 15 s sooner, and one of these runs did.

At a load of 30 to 70 no gain could be shown. The whole workload's worst second after the release was 117, 135, 139 and 1,239 ms without rests, and 70, 110, 246 and 397 with them.
A fifth run with them was refusing before the release. One run of 0.7.0 had 133. So this is no proven regression.

Later the machine's load fell to between 7 and 19, and the whole workload was run in turn, with stores in memory and on disk.

| | The swaps' p99, ms | The holds' p99, s |
|---|---|---|
| Before | 84, 108, 92 | 5.4, 4.5, 5.8 |
| With rests | 48, 53, **1,220** | 6.6, 7.2, **21.9** |

In the bad run the load rose from 19 to 50. It stalled from second 12, before the release, and refused 1.4%. The others passed, as did two more with rests, at 60 and 50 ms.

We first guessed that a timer's cold row, which restarts the pacing, was to blame. The trace showed no restart during the flood.
Putting the timers last, more patience and smaller rounds were tried only together, once, with no clear gain. [The patch](alternatives/floods-switches.patch) has them all.

### While the holds are made

This is not fixed. In the first 15 s the busiest kernel runs about 15,000 cranks a second in 50 vats, with a flat profile. On a crowded machine its thread ran for three quarters of the time, and waited for a processor for most of the rest.
Of six runs at a load of 30 to 40, half of them with rests, two passed, with a p99 of 59 and 114 ms. The others missed in those seconds, and refused 0.7 to 20%. One run of 0.7.0 had a second of 3,035 ms there too.

By reading, holds that have just begun count as calls under way. So the clients are always a crowd, and have the least share whenever one peer's queue is long. That was not tried.

## References that go together

We expected the drops to be filling the streams, and they were already slowed for that by a fixed rest of 4 µs each.
Pacing by rounds replaced that rest. But the arithmetic pointed elsewhere: each of 25 vats let go of thousands of
references in one crank, releasing a hold reads its object's row, often from disk, and 25 such cranks stand in line at the
door.

A changed list now costs only what differs at its ends, so that adding one reference to a list of 10,000 touches one row.
When more than 256 holds go at once, they pass to objects that nothing holds, 64 to each, and ordinary collection frees
those in the background. A table of deferred releases would have been plainer. But the recount, the cycle collector and
the simulator's oracle would each have had to learn about it, and they already understand objects.

With both changes, on 8 cores, the bystanders' p99 over the run was 119 and 144 ms, against 455 and 762 before. They
were not measured apart.

The two files' limits were set afterwards, to guard these gains. They are not independent targets.

## Members that return together

On an idle machine `returning-members.toml` has a p99 of 3.1 to 3.3 s, and refuses 0.3%. Version 0.7.0 missed it too.
A copy with 30 members, a third of their load and 15% of the banks' did not show it: the banks' p99 was 301 ms during the cut and 305 after, on a crowded machine.
There the members' backlogs stayed in the lane for catching up, and the banks' streams stayed short.

**The cause is the one disk that all 306 kernels share.** On an idle machine of 32 cores, the kernels logged 4,200 syncs of over 100 ms in the five seconds after the cut, and few before. A fifth of the cores stayed idle.

| The stores | The banks' p50 before the cut, ms | Bystanders' p99, ms | Refused, of 844,224 |
|---|---|---|---|
| On the disk | 238 | 3,350 | 2,081 |
| In memory | 24 | 134 | 11 |
| In memory, on a newer machine | | 108 | None, and it passed |

So that disk is nearly full before the cut. The small copy had too few members to fill it. Why the 11 were refused was not recorded.
By reading, the burst is larger than the members' backlogs: each then needs its first log segments of 4 MiB, which are written with zeros. That was not measured apart.
