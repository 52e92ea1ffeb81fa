# What copies say to each other at a small member

**Problem.** On [thirty machines](national-on-many-machines.md) a settlement took 70 to 80 packets. So the copies' messages were counted by kind, on one machine: 22 members at about 12 settlements a second each, two ledgers, and three sites.

| For each settlement | As shipped | Pulses only under heavy traffic |
|---|---|---|
| Entries, and their answers | 19.4 | 17.0 |
| Pulses | 8.8 | 0.8 |
| Reports | 9.6 | 2.4 |
| Heartbeats, their answers, and the rest | 6.9 | 4.9 |
| **Messages** | **45** | **25** |
| Wake-ups of all copies | 143, 163 | 119 |

A leader pulses, and all three report at each tick, once every tick brings a record. That is so from about four settlements a second, where it is more than half of all that is said.

**Tried** ([patch](alternatives/light-members.patch), on b4b13c85). Pulses begin only at four records or 16 KiB a tick, and a far follower is spared at any load. Only the first part was measured.
In the target's traffic the 160 busiest members, with three quarters of the settlements, would keep their failover of 0.1 s. The rest would take up to 0.6 s.

**Not shipped.** Seven fault tests failed, besides two of the patch's own three. Five are limits on a failover at about 80 records a second. But in one, a copy that was resumed from a snapshot answered without records that it had confirmed.
The guess had been that this chatter buys only a quick failover. It seems that it also keeps a lagging copy *in touch*, which bounds [N3](../docs/known-issues.md#limits-that-have-no-cure). Which of the two parts caused that failure was not traced.

## Fewer packets, with every contact kept

[A script](alternatives/lone-copies/count.py) counts for six members at 10 settlements a second each and two ledgers, with three copies and no proxy. A settlement had 7 groups, 19 syncs, 425 system calls, 155 wake-ups and 120 packets.
A follower's system calls showed three things that the table above does not:

- A lightly loaded leader hears little, so every other pulse asked for an echo. Such a pulse also woke the follower's clock.
- Each copy only writes on the connection that it dialled. Linux then acknowledges every message at once, in a packet of its own.
- Every 5 s each copy made a TLS connection to each other, to find that its list of revocations had not changed.

| Change | Its own gain |
|---|---|
| A leader with nothing in hand naps through every other beat. Followers doze through its requests for an echo, and give their report as the answer to a pulse. | Clocks wake 800 and 1,200 times a second, from 1,350 and 1,580. In the copies' world, 91 from 195, and the messages that are no entries fall by 9%. |
| Copies dial only if a stamp of their lists, which is in their notices, has changed | 11 dials a second go, and with them 17 ms of CPU a second. That is 0.06% of a core for each copy. |
| TCP acknowledges every second packet from another copy | Not measured apart from the first, nor on a link that loses packets |
| A kernel with no batch is not woken to hear that its log is free | Among sites, 8% of the wake-ups of kernels' threads, in one run |

| For each second, in pairs that ran at once on a crowded machine | Before | After |
|---|---|---|
| Packets, at 60 settlements a second | 7,394, 7,230 | 5,672, 5,454 |
| Wake-ups | 9,422, 9,065 | 8,397, 8,243 |
| CPU, ms | 654, 653 | 606, 602 |
| Among sites 4 and 30 ms apart, with the proxies' packets: packets; wake-ups; CPU | 14,425; 9,504; 692 | 12,436; 8,706; 645 |
| 27 idle copies: the same | 957; 887; 81 | 732; 688; 59 |

The drill's own looks at the kernels are in all of those. A leader of light traffic that is dead, cut off or deaf is replaced in 68 to 92 ms, as before.
**What it costs:** two beats between messages were already allowed, and are now usual. So a stall of 50 to 62 ms is more often taken for a failure, until the followers have learnt from it.

**This is far from what the target needs.** Over half of what is left is the groups themselves, each with three syncs on cold threads.

| Not built | Why |
|---|---|
| Sparing the far follower at light load | It saves syncs at the far site, and the leaders' site is the one that fills. A new leader would also have to fetch that follower up, over the long link. |
| One connection for both directions | Acknowledgements would ride on answers. But copies of 0.7 take any byte that comes back for the connection's end, so both ways would have to stay. |
| One socket between two machines for all their kernels | Each kernel is a process, with keys of its own. |

Two tests of the copies' world proved to depend on their seeds, before this change too. A refill begins again in 5 of 60 seeds in which its leader loses power, since the other follower has already dropped the log that it needs. And a toy kernel that has only read has not yet vouched for its store.
