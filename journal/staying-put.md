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

Pauses of over 0.55 s still move the lead each time.
