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

What is left to try keeps every contact: a report that rides on an entry or its answer in place of a message of its own, and one socket between two machines for all their kernels' copies.
