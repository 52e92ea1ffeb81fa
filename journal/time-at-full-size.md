# Where the time goes at full size

**The questions.** [The table before](time-at-3ff6ef27.md) has ten vats a kernel, since `cluster-peak.toml` could not be set up with three copies. Why can it not? Once it can, where does its time go, and do the books hold through power cuts at the peak?
One machine cannot say: 1,800 processes with 30,000 vats need about 60 cores, and share one disk there. The file is written for 20 machines of 8 cores, and the table before had those.

**The answers.** It now sets up, refuses nothing, and keeps its books through both power cuts. Its waits are three times the limit, and its recovery takes twice as long as it should.

## The table

`cluster-peak.toml --copies 3` is 600 kernels at 8,334 settlements a second. The machines were virtual, 1 to 2 ms apart, and each column had its own twenty.
Each is one run, and every invariant held. **All are void:** the generator was 5 to 30 ms late, and the hosts took 15 to 20% of the cores. So trust the counts more than the waits.
The first column has ten vats a kernel and 30 s of load, since the file itself failed its set-up there on 17 machines. The others ran it unchanged.

| | 53c2ba48 | 1f3fad8a | 6c8ddd97 |
|---|---|---|---|
| The limit: a bare probe on the idle machines, p50 and p99, ms | | 22, 117 | 22, 36 |
| That probe beside the load | | | 46, 718 |
| The fastest 1%, ms | | 20 | 25 |
| The typical settlement | 368 | 59 | 64 |
| The slowest 10% | | 275 | 164 |
| The slowest 1% | 4,076 | 755 | 543 |
| Refused | None | None | None |
| Set-up, s: half of the machines; 90%; the last | 39 for the last | 44.2; 45.1; 45.2 | 48.4; 50.0; 50.1 |
| Drain | 2.3 for the last | 0.9; 1.0; 1.0 | 0.9; 0.9; 0.9 |
| Audit | 9.6 for the last | 5.1; 5.3; 5.3 | 5.2; 5.3; 5.3 |

`vatkeep-lab bench probe --copies 3` makes a settlement's five rounds of syncs and its hops among ten of the machines, and does nothing else. Beside the load it ran from second 35 to 50, and may have lengthened that run's tail.
The machines wait for each other at each phase's end, so those three rows show little tail.

The rest is from [`scripts/machine-time`](../scripts/machine-time), between seconds 5 and 20 of the load. Threads' counters include some of the time that the host took, so the cores add up to more than 160.

| Of 160 cores | 53c2ba48 | 1f3fad8a | 6c8ddd97 |
|---|---|---|---|
| Kernels | 58 | 41 | 42 |
| Of those, the kernel's own thread, which now makes a light leader's syncs | 17 | 21 | 22 |
| The copies' messages, with followers' syncs | 21 | 9 | 9 |
| Their clock | 9 | 3 | 3 |
| Other syncs | 6 | 3 | 3 |
| The drill | 13 | 4 | 4 |
| The machines' tunnels, and their handling of packets and disks | 34 | 32 | 31 |
| Idle | 22 | 49 | 48 |
| Idle, with a write under way | 12 | 15 | 16 |
| Taken by the hosts | 32 | 25 | 27 |
| Kernels' threads that were ready, and had no core | 631 | 81 | 79 |

| For each settlement | 53c2ba48 | 1f3fad8a | 6c8ddd97 |
|---|---|---|---|
| Kernels' CPU, ms | 6.9 | 4.9 | 5.0 |
| Wake-ups | 48 | 40 | 38 |
| TCP segments | 169 | 103 | 99 |
| Writes to disks; KB | 8.0; 51 | 10.7; 51 | 10.5; 53 |

The first column's machines were full, so more of its settlements shared a group. Its kernels also talked through the drill's proxies, which [the others' did not](setting-up.md). So some of the gain in waits and segments is the drill's.

## Why the last were last

**A slower machine.** In the last run, eight hosts took over 1.5 of their machine's cores. Each of the slowest 1% passed a kernel with a copy on one of those, and 99% passed kernel 1, which had all three there.
The 45,000 settlements that passed no such kernel had a p50 of 38 ms and a p99 of 102. In the run before, they had 31 and 70.

## Power cuts

One machine lost power at the peak, for 3 s. About 20 s later all twenty did, for 2 s.

| | 1f3fad8a | 6c8ddd97 |
|---|---|---|
| The p99 in the seconds after one machine's cut | Under 0.5 s | 2.5 to 8 s |
| After the power's return, s: the first commit | 21 | 11 |
| Until half of the members had committed a new settlement; 90%; all | Some had not at 78 | 17; 21; 32 |
| Refused | 0.1% | 10% |
| Invariants | **564 operations had no outcome** when the drain was abandoned. No other broke. | All hold |

Between them came [a synced cache of code, and a muster that is paced by the median](starting-together.md). The aim is 15 s. Musters took 12 s at the median and 16 at most, for 740,000 dials.
Kernels then refused calls as `Busy` or `OutboxFull` until the load ended, while they worked off what had gathered. Why one machine's cut cost more in the second run was not traced.
An earlier try kept the drill's histories on the disks that lost power, so it proves nothing.

## What stands in the way

| Target | Reached | Obstacle |
|---|---|---|
| The typical wait within twice the limit | 2.9 times the idle probe's, and 1.4 times that of the probe beside it | Each of a settlement's steps wakes threads on two machines, and each may wait for a core that its host has taken |
| A p99 of 50 ms | 543 | The probe itself has 718 beside the load. A busy kernel cannot leave three machines that are all starved. |
| 0.4 of the CPU | About 0.7 | [Five steps](cheap-syncs.md), each of which wakes [cold code](cold-code.md) at two copies or three, and [the heartbeats](calm-copies.md) that the promised failover needs |
| All commit within 15 s | 32 | Each pair of members must greet, and a question dials all three copies |

Since this missed, `cluster-third-by-name.toml` and the whole national target were not run.
