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
