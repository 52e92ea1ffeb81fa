# What the work on small members gained, and what it cost

**A small member's settlement takes 0.73 of 3ff6ef27's CPU, and an idle copy 0.7. The targets of 0.4 and a quarter are missed.** So are `main.toml`'s 15 and 20 ms.

## Method

3ff6ef27 and 87fdb90c, with its modules rebuilt, ran in turn three times, the older first and with no warm-up. The machine was virtual, with 32 AMD EPYC cores, and ran nothing else.
87fdb90c still had [the echo in `state`](cheap-syncs.md), which was then taken out, so its figures for one copy may be better than today's. No invariant broke.
A star (\*) marks a run from which the host took 9 s of CPU or more. The idle copies are `small-members.toml` cut to 30 kernels with two vats, counted by `scripts/machine-time` from about 8 s after a load of one second.

| | 3ff6ef27 | 87fdb90c | Target |
|---|---|---|---|
| `small-members.toml`: `kernel_cpu_s` | 183, 188\*, 180 | 133, 144, 132 | **Miss:** 0.4 times |
| Its p99, ms | 18, 39\*, 19 | 19, 20, 17 | 25, with no move of a lead |
| An idle copy, % of a core | 0.33, 0.35, 0.30 | 0.22, 0.24, 0.23 | **Miss:** a quarter |
| Its wake-ups a second | 30, 30, 29 | 21, 21, 21 | |
| `main.toml`: p99, ms | 38, 82, 34 | 39, 37\*, 27 | **Miss:** 15 |
| Its `kernel_cpu_s` | 170, 172, 166 | **199, 204\*, 183** | |
| With three copies: p99 | 38, 45\*, 35 | **75\*, 130\*,** 34 | **Miss:** 20 |
| Their `kernel_cpu_s` | 293, 288\*, 262 | 255\*, 277\*, 263 | |
| `bench settle` on four cores, thousands a second | 61, 62, 73 | 60, 67, 68 | No slower |
| With three copies | 43, 44, 51 | 50, 46, 51 | |
| `bench pay` | 35, 31, 36 | 35, 36, 34 | No slower |

3631eb08, without that echo, then ran the same way. [Another page](figures-toward-0.8.0.md#moderate-load) has its `main.toml`. `bench settle` gave 73, 69 and 61 against 65, 62 and 70, and `bench pay` 33, 36 and 26\* against 32, 32 and 33.

Three workloads ran once each, on 87fdb90c. [The same page](figures-toward-0.8.0.md#workloads) has them.

## What it cost

- **One copy takes a sixth more CPU in `main.toml`.** The likely cause is [narrower gaps between groups](cheap-syncs.md#near-peers-were-taken-for-far-ones), which make more of them.
- **Three copies had a longer p99 in both runs on a starved host.** A commit now waits for one follower before it calls on [the reserve](calm-copies.md), and [a light leader syncs for itself](one-thread-a-copy.md). Either would do that. It was not traced.

## Each change by itself

These were counted on a crowded machine, with small networks. Each page has its runs.

| Change | Its own gain |
|---|---|
| [Calm copies, and a reserve](calm-copies.md) | At ten settlements a second: half the packets, two thirds of the syncs, and 0.4 of the clock's wake-ups |
| [One thread and one connection](one-thread-a-copy.md) | 7 to 15% of the CPU, 18 to 39% of the wake-ups, and a fifth of the segments |
| [Direct calls](cold-code.md) | 7% of the CPU with three copies |
| [Narrower gaps](cheap-syncs.md) | Up to 2.4 ms of `main.toml`'s p50, and nothing in a second trial |
| [Deploys by hash, and cheaper joins](setting-up.md) | A set-up of 20 kernels takes 30 s of CPU, from 50 |
| [A pair greets once](starting-together.md) | A third of the connections in `all-restart.toml` |
| [Cheaper returns, and no rounds for one busy vat](the-busiest-bank.md) | `national-by-name.toml` refuses 2%, from 12 |

**The wrong guess** was that a wake-up costs 100 µs, so that a third of them would leave a third of the CPU. The cost is in [the cold code](cold-code.md) that then runs, and most of that must run on some thread.
[The table at full size](time-at-full-size.md) says what stands in the way.
