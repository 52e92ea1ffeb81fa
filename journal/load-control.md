# Load control, once calls come in batches

It follows [refusing at the port](refusing-at-the-port.md). Every figure is from a 32-core machine that others kept at a load of 25 to 180, with stores in memory and the benchmark at a raised priority.
Saturation moved by a half between trials, so a single ratio says little.

## Items

The scheduler took a crank for many calls by its map writes. Shared rows have few, so a batch would again be [put last](finishing-first.md). A crank now declares its items, and the kernel declares those of joined calls.

| A crank that declares | One that does not |
|---|---|
| Counts as that many calls, and may take 30 µs for each, up to 1,024 | Goes by its writes, as before, since 0.7's modules rely on that |
| Is charged to an outbox by the time that it took | By its fuel and writes |
| Stays on the kernel's thread for 256,000 fuel an item | Is dropped at 2 million, and run again on another thread, unless it asks the host often |

The last row was found only by the first test: a batch that reads its rows in one call looked like a long computation. In that scenario 2,873 new calls begin before 200 declared batches are done, and 4,964 before undeclared ones.
A vat's backlog of clients' calls is counted in calls too, and not in tasks. No scenario shows that.

## Each mechanism, turned off in turn

There are 45. Each was turned off for about 110 of the simulator's scenarios, those of overload, floods, backlogs, cold rows and expiry. That was before calls were joined.

| Some scenario fails without | |
|---|---|
| Lanes | `Answers`, `Door`, `Crowd`, `Flood`, `CatchingUp`; a stuck crowd's yielding; costly steps go last; the guess from writes |
| The door | Room for bystanders; shedding at a vat's backlog; outlasting a stall; overdue heads; moving a cold vat's call out of the way; both refusals for slow checkpoints; holding calls back for cold rows |
| Peers and vats | An outbox's delay, and its allowance for a window that widens; wariness after a cut; holding back for a brief or a cold queue; shedding after 30 s; throttling at a crowded outbox; surcharges for sequels and for rows |

Twenty were not missed. Eighteen of those were then turned off together for all 466 scenarios, and two failed: one for the throttle of a runaway vat, and one for the limit of 20 s, which two mechanisms both enforce.

| No scenario misses | What may still need it |
|---|---|
| Lateness; runs of 1 ms; backlogs that leave their lane together; the lane of lost promises; scattered answers | `full-outboxes`, `returning-members` |
| `Lane::Behind`; a brief absence; a hub's clients are no crowd; passing a long line | Gains on real kernels, in [finishing first](finishing-first.md) and [the door](door.md) |
| Surcharges for dear wakings, for fuel and for interpreters | They came with tests of TypeScript vats, which were not run |
| Jobs that are behind; a silent cut; long messages that could stall; timing an entry within a shed outbox's limit | They came with tests, which were either not run or pass without them now |
| Throttling a vat that adds to another's long queue | Nothing known. It is the first to delete. |

**None was deleted,** since no large workload could be judged on that machine. What was done: all their numbers are in `load/tuning.rs`, and two of the four ways to time a queue are one.
There is still no single decision to admit.

## Streams

A payment now takes 25 to 35 µs of the thread, so at five times saturation with four tries, 600,000 lines a second are refused. At 0.6 µs each that was a third of the thread.

| Five times, near links, in alternate runs | `goodput_ratio` |
|---|---|
| Each line is checked as UTF-8, glanced at, and put to the quota | 0.54, 0.46 |
| A line that begins like the last refused is refused at once, and a flood is read 128 KiB at a time | 0.65, 0.86 |

Those two changes were not measured apart. **0.9 is out of reach on one core:** it allows about 0.15 µs for a refusal, and each line must still be copied from its socket and answered. A faster payment makes that worse.
Reading less only moves the queue to where nothing times it. The libraries shed before they send, and with more cores the port has its own.

One run of the whole benchmark, at a load of 60 to 180:

| `goodput_ratio`; `calm_after_s` | Twice | Five times |
|---|---|---|
| Streams, near | 1.31; 2 | **0.72**; 2 |
| HTTP, near | 1.04; 0 | 0.99; 0 |
| Streams, far | 2.03; 0 | 1.31; 1 |
| HTTP, far | **0.86; never** | 0.91; 0 |

A ratio over 1 means that saturation was underestimated: on far links the benchmark's largest window, 3,000, now bounds it. At a load of 30, streams on near links gave 0.71 at twice.
`starved-escrow` and `starved-escrow-refuses` passed, once each, with no refusal. That is probably because the escrow is faster, so that their burst no longer overloads it.

## More HTTP clients than places

The guess was right. The system's queue of connections stood at 3,500 to 4,000, a second long, so each was accepted as its client hung up, evicted a live one, and sent that to the back.

| With 9,000 connections, each row adding to the last | `goodput_ratio` | `calm_after_s` |
|---|---|---|
| Before | 0.75, 0.66 | Never, never |
| A lobby that serves the newest first, and drops those that have hung up | 0.92, 0.55 | Never, 5 |
| Held requests wait in line, and no longer ask every 50 ms | 0.51 | 4 |
| In an overload, 50 active clients are evicted a second, and not 500 | 0.80, 0.52, 0.61, 0.92, 0.58 | 4, never, never, 2, never |

So it is better, and not cured. The lobby holds only an eighth of the files that the process may open, 2,500 here, and behind it the system's queue is as before. In the last run places stood free and the lobby empty for seconds, so the next suspect is that the port accepts only 16 between turns. In three runs of these rows the kernel passed its 512 MiB, by up to 55.

## Unfinished requests

4,000 stalled bodies took 834 MiB, since each had its first 64 KiB free, and three times that in buffers. Past an eighth of the budget, the one that has been still for longest is now closed.
Making them wait for room, as uploads do, would let stalled clients delay every request over 8 KiB. [Later figures](bugs/connections-passed-the-budget.md) include unfinished heads.

## The quick vat that sheds a call

Traced in seed 2,000,001,459 with three copies. Once its faults ended, the kernel committed about 350 cranks in 35 s, in bursts between stalls for checkpoints of 2,000 bytes. Half of its runs were of clients' calls, stored in vats' queues during the faults.
A call from 60 s before was then shed, truthfully, as not run. The likely reason that so many were taken: it had had about 50 terms, and each new leader measures its door afresh. [That was so](bugs/restart-forgot-the-stalls.md).
