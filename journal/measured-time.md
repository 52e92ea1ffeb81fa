# Sharing the thread by measured time

## The problem

[The first scheduler](scheduling.md) charged each source an estimate, added up from fuel, rows and bytes at some fifty places
in the kernel. The estimates were up to 100 times too low: a cold `balance` was charged 3.8 µs and took 144 to 446, and at
a hub the collector's traces took 26% of the thread while passing for live work. A second part guessed from samples of each
peer's backlog whether a drain would be late. No metric showed any of it.

The reason for estimating was that the simulator must replay exactly. That was a mistake: it need only be given the
measurements. The kernel now takes a `Meter`, which the simulator seeds and the node reads from the clock.

**Which clock.** The steady clock costs about 25 ns, but a paused process would charge its whole pause to one unlucky
source, which would then be starved or taken for a slow vat. The thread's CPU clock has no such fault, but is a system
call. The node uses the first, and every 0.5 ms caps the lap by the second. The simulator later found the same fault in
cranks that run on another thread, which were charged their elapsed time.

## Three designs

All figures are from quiet 8-core machines, where twelve kernels and the drill compete for cores, so waits are several times
those of a large machine. Each row was run in turn with the estimating scheduler on the same machine.

**Shortest first** ([source](alternatives/scheduler/shortest-first.rs)). Every ready source is in two orders at once: 60% of
the time goes to the shortest queue, and 40% to the least served. It needs no classes and no thresholds. A call passes any
number of backlogs, and nothing starves. It passed every unit test of the old scheduler but one, which asked that a queue
that has begun to fall behind should *gain* on short ones. We took that test for an accident of tuning, and loosened it.

**Weights** ([source](alternatives/scheduler/weights.rs)). One lane for all live sources, weighted by the length of their
queues, up to 4, 16 or 64 times.

**Lanes.** Live sources that have fallen behind get a lane of their own, at twice the share of the short ones.

| Bystanders' p99, ms | Estimates | Shortest first | Weights to 4 | To 16 | Lanes |
|---|---|---|---|---|---|
| `release-storm.toml` | 106 to 217 | 5% refused, three times | 262, 505; 3% refused twice | 153 to 2,316; 2 to 4% refused twice | 146, 234, 420; 3% refused once |
| `drop-storm.toml` | 25 to 68 | 95, 116, 419 | 101, 139 | 53 to 205 | 39, 55 |
| `main.toml` | 90 to 205 | 415, 426, 1,533 | 134 to 306 | 116 to 196 | 80, 113, 196, 207 |
| A drain of 2 million echoes | 4.9 to 8.6 | 11.2, 12.3 | 6.0, 9.7 | 8.3 to 31 | 9.3, 9.4 |
| Its fill | 5.9 to 10 | 11.0, 11.2 | 8.1, 12.5 | 14 to 16 | 8.9, 10.2 |

The last column also has the reads on other threads, which came in at the same time and raised these runs' CPU by 0 to 20%, so it
is not a clean comparison. It also had eviction corrected (below), which the two before it had not.

Shortest first is the textbook answer for the *mean* wait, and we were after the p99. The slowest settlements are the ones in
the longest live queue, and short queues feed that queue: each quiet peer's answer makes a commit for the busy ledger.
The test that we loosened had recorded exactly this, and is back as it was. Weights do the right thing too weakly, since the long
queue's share falls with the number of short ones. Lanes were chosen.

So the result is less simple than we hoped. The estimates are gone, and so are the debts that were paid off in empty turns and the
per-peer record of drains. But there are still six lanes, and three thresholds between them.

## What measuring broke

Constants that had been tuned in estimated microseconds meant something else in real ones.

- A slice of "80 µs" between two looks at the sockets had really been 200 to 400. At a true 80, a drain took 13 s where it had
  taken 9.6. It is now 200.
- The row cache was swept by 16 rows for each microsecond of other work, when behind. With true microseconds that was most of
  the thread. Eviction is now metered itself: a fifth of the thread when behind, and 4% otherwise.
- A vat whose every crank sends 1,000 calls had a short queue, so each batch waited for it. A source whose steps take over
  0.3 ms now shares the background's lane.

## Lateness

The old rule sampled each peer's backlog to estimate a rate, and took five tries to get right. With a measured cost for an
entry, the work that is waiting is known directly. A kernel is late once the backlog's age plus that work reaches 40 s. That needs
one timestamp, and a reset can only hide some of the work for one sample.

## Left as it was

Throttles. Rounds hold back timers and drops ([floods](floods.md)), and a vat that floods a queue sits out some time
([backlog](backlog.md)). One rule for both, "wait while the queue that you feed has a standing delay", was considered and not built.
Rounds must begin at once and end after 15 s, to keep the 60 s promise for timers behind them. A vat must be left alone at first,
and never kept over 2 s from its own queue. Each of those bounds came from a promise that was broken without it.
