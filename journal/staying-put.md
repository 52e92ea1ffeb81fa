# Leaders that stay put

## The problem

In the first run with 1,000 members, leaders moved 800 times with no fault applied. Two small workloads reproduce it: each site in turn pauses for 400 ms, or has one sync of 2.3 s.
The drill passed both, because it did not count moves. Each copy judged each stall alone: silence was never waited out past 350 ms, and a disk had hung after a fixed 2 s.

## Options

| Option | Why not, or why |
|---|---|
| Longer fixed limits | Every real failover pays for them. |
| Wait out silences of several seconds, once leaders have proved well | A silent leader cannot be told from a dead one, so the next power cut would cost those seconds. |
| Wait longer while the leader's machine still acknowledges packets | That would tell a starved process from a dead machine. But a relay acknowledges for a dead one, and a paused virtual machine does not. Not tried. |
| One patience, shared, with a cap for each kind of stall | Chosen. |

Once a replaced leader proves well, its stall is reported to the others, and all wait twice as long. The cap is 6 s for a hung disk or a stuck kernel, where the leader still answers.
For silence it stays 350 ms, unless a follower has stalled as long: only then is it known that another copy would do no better. It is then 0.55 s, which an idle leader always had.

Each copy reports only what it saw itself. Taking the greatest of the reports and passing that on would never fade.

## What failed

At first only a stall that had cost a leader its place taught patience, or one of over 2 s. Reads of 900 ms in turn were then sat out until the patience had faded, and moved the lead twice more in 20 rounds.
A stall that would have cost the place now counts too.

## Figures

The most moves of one kernel's lead, in one run each, on a crowded machine. Every invariant held in this release's runs.

| Workload | 0.7.0 | Now |
|---|---|---|
| `stalls-in-turn` | 4 | 2 |
| `slow-syncs-in-turn` | 4 | 1 |

On a quiet machine 0.7.0 had made about 7 and 4 for each kernel. In the copies' world, three kinds of stall cause at most three moves in the first round, and none in the next twenty.

Pauses of over 0.55 s still moved the lead each time, until [later](shown-to-be-quicker.md).

## Machines that are slow in spells

On 20 crowded machines, 600 kernels moved their lead 256 times with no fault, 165 of them in the set-up. Counts from such logs must leave out the end of the run, when the machines stop one by one: here that added 173.

| Why the leader went | In the set-up | Under load |
|---|---|---|
| Its commits, round trips or losses were far worse than a rival's | 79 | 71 |
| Its disk had "hung", which can mean 50 ms | 39 | 3 |
| It was silent or deaf, or the logs do not say | 47 | 17 |

So three quarters were the leader's own choice. It set its last second and a half against a rival's, and on crowded machines the rival's bad spell is the next one. Patience did not help, since it is learnt only from stalls that have already cost a leader its place.

Each copy now remembers the worst that the others have reported in the last minute or two. A leader that is no worse than that must stay slower for 30 s, and may wait for its disk eight times as long as the steadier rival's commits were held up, to at most 0.5 s. No message has changed.

| Option | Why not |
|---|---|
| Never give way to a rival that has lately been as slow | One bad spell at both would keep a leader that is slow for good. |
| Remember a rival's worst single sync | Sound disks have one of 100 ms each minute, which would excuse a leader whose every sync takes 60. |
| Remember followers' late wake-ups for longer, against silences | Every real failover would pay for one pause. |

In the copies' world, machines with spells of 2 to 5 s moved the lead 6 or 7 times in 190 s with three seeds. They now move it at most twice in the first 40 s, before every rival has had a spell, and then never.

On 20 machines again, with five times the vats and with other changes to the copies, in one run:

| Moves | Before | After |
|---|---|---|
| Under load | 91 | 39, of which 35 left one machine |
| In the set-up, by the leader's choice | 118 | 51 |
| In the set-up, for silence | 47 | 197 |

**What is left.** A machine that alone is slow loses its leaders, as it should. Silences are judged as before, and most of those in the set-up lasted over 0.55 s, which is W37.
They came in the ten seconds or so in which every kernel sent its 5 MB module to both followers, 6 GB in all. Whether the network or the disks held the leaders up was not traced.
