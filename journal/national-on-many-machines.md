# The national target on many machines

**The question.** 0.7.0 ran `cluster-third.toml` once, on 27 machines. Its busiest escrow never recovered from the burst, leaders moved 811 times with no fault, and a settlement took 6,500 µs.
Batches, shedding at the client and a shared patience have since cured the likenesses of those on one machine. Do they hold with 1,000 members of three copies each, and if not, what gives way first?

One machine cannot say: 3,000 processes and their proxies fill 32 cores when idle, and share one disk. The smallest cluster that can is a third of the target's, 30 machines of 8 cores, in three sites that are 4, 30 and 30 ms apart.

## The first answer: no

Both runs are of 33776bd7, with `--alone 1` and no fault. Both are void, since the generator was 9 to 10 ms late. The machines were virtual, and all their traffic passed through one thread of a tunnel on each.

| `cluster-third.toml` | 0.7.0, on 27 other machines | Defaults | `spare_wait_ms = 100` |
|---|---|---|---|
| Refused, % | 7.5 | 17.5 | 9.8 |
| Before the burst: p50, p99, ms | 324, 18,449 | 262, 13,523 | 313, 4,046 |
| From 15 s after it: failed, % | 6.4 | 5.6 | 1.3 |
| CPU of all copies for a settlement, µs, with the set-up | 6,500 | 8,000 | 7,600 |
| Moves of a lead; of those, before the load | 811; 530 | 1,060; 790 | 1,010; 630 |
| Invariants | One broken | All hold | Three outboxes were not empty at the audit |

**Batches do not reach this load.** 975 escrows share 10,000 settlements a second, so a third of those are at escrows that have under 13 a second. Each of them pays for three groups, on three machines.

| A machine of the leaders' site, in cores | Idle | At 10,000 a second |
|---|---|---|
| Kernels' own threads | Under 0.05 | 1.0 to 1.4 |
| Threads of the copies: messages, clock and syncs | 0.35 | 1.8 to 2.3 |
| Links, and fetching revocations | 0.45 | 0.9 to 1.0 |
| The drill's proxies | 0.1 | 0.5 |
| The tunnel's one thread | 0.5 | 0.9 |
| Left idle, of 8 | 6.4 | 1.1 to 2.1 |

Such a machine sent about 30,000 packets a second, which is 70 to 80 for a settlement over all of them. So the tunnel's thread and the cores gave out together, and the burst added no commits.
The busiest escrows suffered first: each shared its machine with 110 other copies. The busiest ledger, on machines of its own, used half of its thread.

- **The file is harsher than the target.** It has three times the copies on a machine, and each has a third of the company for its groups. A faithful third has a third of the members.
- **Most leads moved while modules were compiled.** On one machine of the second run, 121 waits for the shared cache of code ran out, and those kernels all compiled for themselves, on three to five cores, for the whole run.
- **The three outboxes were not explained.** The one that the report shows had one entry, and both its kernels had changed leaders. No balance was wrong.

## A faithful third, by name

**The question.** Banks call `pay`, and a hub gathers the small members' payments. Does a third of that network, with a third of its banks, hold on the same thirty machines, and through the loss of the leaders' site?
On one machine its 1,008 processes would share 32 cores and one disk, where they need about 150. The file is `cluster-third-by-name.toml`.

**It does not.** One run of a1de898d, with `--alone 4`, so that each copy of the three hubs and of the busiest bank had a machine. That commit has batches of `pay`, but not the hub's shared rounds or the packed statements.
The leaders' site was cut off from 79 to 94 s. The generator was 11 ms late.

| | |
|---|---|
| Committed a second, when 10,000 and 20,000 were offered | About 3,500 to 5,800, before any fault |
| Refused at least once | 65% |
| The median wait | 45 s. The drill's clients repeat a payment until it has an answer, and were still doing so 140 s after the load. |
| The busiest bank's thread | 0.93 of a core |
| Each hub's thread | 0.6 to 0.8 |
| A leaders' machine of the other banks, with 55 copies | Full: 0.4 to 1.0 cores of 8 were idle. Kernels' own threads took 1.5 to 2.4. |
| CPU of all copies for a payment that was offered | 13,500 µs, with its repeats |

So three things gave out together, and each is the cost of small batches: a small bank's payment is alone at its bank, its hub and its payee.

**The checker reports broken invariants, and the run cannot clear them.** The drain was abandoned, so each ledger was read at its own moment while thousands of payments a second were still made.
It lists 26,647 payments as half applied, and 3,447 that were confirmed as missing. Its example of each was answered at 232 and 242 s, after the books had been read. With all answers from after 140 s left out, none that was confirmed is missing.
The drill now [stops its clients](reading-books-at-rest.md) before it reads the books. A [smaller collapse](pay-measured.md#was-any-invariant-truly-broken-none-that-a-smaller-collapse-shows) gave the same reports with the old drill, and none with the new, on one machine and on three.
That had one copy and no fault. This run, with three copies and a site cut off, cannot be judged again from its history.

## After the cure of full hubs

**The question.** Spaced lots and refusals at the bank let one machine carry 49,000 payments a second, and drain. Quiet copies send a quarter fewer packets. Does the third by name now hold on thirty machines, and are its books right after a site is cut off?
And does the first target's peak, `cluster-peak.toml`, hold with three copies? Its 1,800 processes do not fit one machine either.

**Neither holds, but the books are right.** Both runs are of dc9098f3, and void: the generator was 14 and 23 ms late.

| `cluster-third-by-name.toml`, `--alone 4`, the leaders' site cut off from 74 to 89 s | Before the cure | After |
|---|---|---|
| Committed a second, before the cut | 3,500 to 5,800 | 4,000 to 16,800; about 8,500 before the burst |
| Refused at least once | 65% | 45% |
| The median wait | 45 s | 9 s; 0.8 s before the burst |
| The drain | Abandoned | 66 s |
| CPU of all copies for a payment, µs | 13,500 | 7,300 |
| Invariants | Not judged | All hold |

Twelve seconds into the load, the threads of two of the four kernels that were alone were 66 and 77% full. A leaders' machine of the small banks had 12% idle, and its tunnel's thread was 81% full. So small members still set the limit, and the whole target was not run.

`cluster-peak.toml` with three copies failed its set-up twice on 30 machines, where a third of them had every leader: connections timed out at ledgers and at the directory. On 29, with no delay added, it refused nothing, and every invariant held.
Its p50 was 135 ms and its p99 2,100, against a limit of 50. The disks' p99 for a sync was 101 ms before the load.
