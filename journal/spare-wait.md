# Spending a wait on fuller groups

**Problem.** A group costs its syncs, a message to each peer and a cold crank for each message, however few settlements it has. Groups were at most 4 ms apart, and only at a kernel whose own clients waited long.
So `main.toml` took about 1,200 µs a swap, and a ledger that 1,000 members call synced a thousand times a second.

**The rule** (`engine/spacing.rs`). A crowded kernel's gap is the widest of the [earlier rules](spacing.md) and these. The new ones allow at most 1 ms for each input of the last group, and nothing while a link has a backlog.

| By | Gap |
|---|---|
| The operator's `spare_wait_ms` | A fifth of it, since a settlement waits for five groups. It also caps every other gap. |
| Otherwise, the path | A thirtieth of two round trips to a peer and five rounds of the log, up to 8 ms |
| The thread's load, with its wait for a core | Up to 1 ms for each peer that a group writes to, from 70% of load, while that is within two round trips. Otherwise 0.1 ms for each, from 88%. It is 12 ms at most. |

## Figures

Each pair ran in turn, three times, on 32 idle cores. `main` is `main.toml` with 8 s of load and 500 references a link. `national` is `national-peak.toml` with 4 s at 30,000 and 5 s at 60,000 a second.
`one ledger` is `bench hub --file workloads/one-ledger.toml --peers 1000 --references 40` at 20,000 a second.

| Before settlements had batch rows | 692e5039 | 7913b13a: the load rule from 70%, whatever the path | With `spare_wait_ms = 5` | With 100 |
|---|---|---|---|---|
| `main`: p99, ms | 26.2, 24.2, 24.4 | 32.9, 33.4, 33.1 | 26.5, 26.6, 26.7 | 125, 121, 130 |
| Its CPU, s | 84, 80, 82 | 66, 65, 65 | 70, 71, 70 | 28, 27, 26 |
| Three copies: p99 | 32.9, 26.7, 31.0 | 39.4, 36.9, 34.7 | | |
| Their CPU | 133, 107, 123 | 105, 104, 100 | | |
| `national`: refused, % | 22.7, 16.5, 17.8 | 15.9, 15.6, 15.1 | | |
| Its CPU | 212, 205, 209 | 173, 173, 171 | | |
| `one ledger`: p99 | 200, 96, 105 | 39, 38, 89 | | |
| Its CPU a swap, µs | 111, 103, 105 | 88, 87, 88 | | |
| A lone swap, ms | 5.8, 5.2, 4.2 | 4.3, 4.2, 5.5 | | |

A setting of 5 keeps the old gaps on `main`. So that column is what [helpers that do not spin](rounds-stay.md) and [finishing short work](lone-message.md) give together: 14% of the CPU, for 2 ms of the p99.
The load rule by itself then took 7% more, **for 6.5 ms of the p99.** The guess had been that a thread at 80% is short of time. It is not: its groups shrink to fill it.

| With batch rows: the load rule from | 70% (57b641bb) | 88% (38587fc8) |
|---|---|---|
| `main`: p99, ms | 31.8, 36.7, 33.1 | 29.8, 25.7, 28.4 |
| Its CPU, s | 67, 66, 65 | 71, 66, 71 |
| `national`: refused, % | 9.8, 7.1, 6.8 | 9.7, 10.7, 14.9 |
| `one ledger`: p99 | 169, 34, 66 | 110, 182, 255 |
| Its CPU a swap, µs | 90, 86, 88 | 100, 99, 98 |

The first is better where links have a delay, and the second where they have none. So the shipped rule takes each by the round trip. **That mixture was not timed,** nor was the rule for the path by itself.

## A full thread with few peers

With batch rows `main.toml`'s p99 had gone from 26 ms to 37. Short runs on a shared machine, each twice, divided that:

| | p99, ms |
|---|---|
| 0.7.0 | 39, 37 |
| The new kernel and modules | 47, 46 |
| The new kernel, with 0.7.0's modules | 35, 36 |
| The new kernel and modules, with gaps of at most 1 ms | 37, 38 |

The escrow's gathering had been suspected. But the new modules only take about 7% more for a lone swap, and that puts the busiest thread past 88%. Its gap then grew to 1 ms for each of its 11 peers, and gathered little, since it has 50 escrows.
A peer costs a group about 0.05 ms, so that was twenty times what it could save.

| For each peer, from 88% | 1 ms (b4b13c85) | 0.25 ms |
|---|---|---|
| `main`: p99, ms | 31, 50, 35 | 34, 33, 34 |
| `national` for 10 s: p99, ms, with none refused | 90, 96, 112 | 98, 124, 95 |
| `bench settle` on four cores, thousands a second | 72, 66, 56 | 72, 54, 69 |

Those ran in turn on 32 idle cores; the slowest of each had a starved host. A quarter cost nothing, but still left gaps of 3 ms. So the rule has 0.1 ms, which leaves twelve kernels alone, and still grows at a ledger that takes over 10,000 messages a second from different peers.

## Missed

- `main.toml` does not reach 15 ms, and its p99 is 2 to 4 ms longer than before. It takes 0.85 of the CPU, where the aim was two thirds. With the setting it takes a third, where the aim was a fifth.
- One ledger does not reach three times its rate. Its thread takes about 50 µs a swap, and its profile is flat: vats 23%, tables and the store about 24%, peers, links and sockets about 14%.
- A busy ledger does not ask its escrows for fewer messages. At 45,000 a second from 1,000 members, most would have one leg in 20 ms anyway.
