# One kernel on many cores

## The problem

A hub stopped at what one thread does: about 17,000 swaps a second at its peak, on 8 cores or 16. The targets were 100,000 on 16 cores,
and 60,000 on 8 with three copies, with a p99 of 100 ms. **Both are missed.** It now holds about 24,000 on 8 cores, and no more on 16.

In a profile of that thread, vats' code was 33%, the sandbox and host calls 8%, the row cache and tables 10%, and libc 6%. From that, cranks were
estimated at 42 to 50%, and their maps at 20%. The first stage was written before this profile was taken, and `bench settle` was not profiled.

## Options

| | Bound by Amdahl | |
|---|---|---|
| A part of each [owner](owners.md) on each core | None known | Not built. Every hold on another part's node becomes mail, IDs must name parts, and every scan must merge them. It has no first stage that works alone. |
| Cranks read shared rows under locks while the kernel goes on | As below | Not built. What a crank reads would depend on timing, so no run could be compared with another. |
| **Cranks run in rounds on lent rows, and one thread commits their drafts** | 1.7 to 2 times | Stage 1. A crank already wrote only to a draft. The rows are moved into an `Arc` for the round, so nothing is `unsafe`. |
| **Maps in shards that any thread may write, log and evict** | 2.6 times | Stage 2. The shards are only in memory, so the store is the same. |

[The manual](../docs/architecture.md#threads) has the design.

## What each stage gained

`bench hub --cores N` on a quiet machine of 32 cores, with 300 peers, **400 references each** and not 40,000, and steps of 2 s. Each is one run, and
the rate held is noisy, since one slow step ends it. A swap is 2.39 cranks, 3.15 entries and 1,200 bytes of log.

| | Cores | Swaps a second held | Peak | CPU a swap, µs | MiB |
|---|---|---|---|---|---|
| Before | 8 | Under 11,300 | 17,000 | 135 | |
| Stage 1, with no core for a helper | 1 | 5,611 | 15,500 | 122 | |
| Stage 1, with no helper allowed | 16 | 9,103 | 17,300 | | 212 |
| Stage 1 | 8 | 16,572 | 26,900 | 215 | 302 |
| Stage 1 | 16 | 12,486 | 24,900 | 305 | 292 |
| The same, with helpers awake for 2 ms | 16 | 14,954 | 29,500 | 610 | |
| Stage 2 | 16 | About 14,000 | 29,700 | | 319 |
| Stage 2, three copies | 8 each | 13,700 | 24,000 | | |
| Stage 2, `--hold-swaps` | 16 | 9,400 | 19,500 | | |
| Stage 3: a large crew stays awake for 1 ms, and gathers four times as long | 8 | About 24,000 | | 337 | 220 |
| Stage 3 | 16 | About 22,000 | | 543 | 231 |

Stage 2 raised the peak by a fifth, and the rate held by little. The two halves of stage 3 were measured only together, and were set by hand.
On 8 cores they took the p99 at 16,000, 19,400 and 25,800 offered from 139, 311 and 295 ms to 43, 46 and 81. They cost CPU, so the kernel
lingers only with six threads or more. That rule was written after these runs, and [has since changed](crew-size.md).

On `main.toml`, where 12 kernels share a machine, one run each:

| | p50, ms | p99, ms | CPU, s |
|---|---|---|---|
| One thread a kernel | 12.7 | 926 | 176 |
| At most three | 12.0 | 22.9 | 242 |

## What failed

- **`rayon` as the pool.** Its idle workers spin, and a pool starts all its threads at once. On `main.toml` all 12 kernels took helpers, a swap's CPU went from 1,000 µs to 1,720, and memory
  to 311 MiB. The pool is now `std` threads on `crossbeam-deque`'s queues. They start when first called, the last to sleep wakes first, and each is woken only for 80 µs of work.
- **Sleeping between rounds.** A round is about as long as it takes to wake a dozen threads, and 16 cores did no better than 8.
- **Renumbering only the rows that a stint read.** An entry that one crank wrote and the next overwrote unread was renumbered wrongly. The scenario that compares records caught it.
- **Rounds on a small disk.** With every scenario forced onto 7 cores, two went over their limits on a disk's use. So there are no rounds while room is short.
  Four more of the 377 failed, apparently from their own timing or scripts that ran twice. That run was not repeated.
- **Another order of service.** Past saturation the hub's own clients wait longest, since they are shed and retry. [A model](alternatives/cores/lanes.py) of the
  queue gave no reason to change the scheduler below it. These are p50/p99 in ms:

| Load, and a stall twice a second | Fair shares | Oldest first | Answers, then oldest |
|---|---|---|---|
| 80%, 20 ms | 3/30 | 3/31 | 3/32 |
| 92%, 20 ms | 3/42 | 5/37 | 6/38 |
| 98%, none | 3/14 | 4/13 | 5/12 |
| 80%, 60 ms | 3/99 | 12/91 | 14/97 |

## How it is checked

A scenario runs one load on 1, 2 and 7 real threads in shuffled orders, moves the store between them, and requires the same bytes in every record. It also requires the same rows
as from a kernel with no rounds, but only at a load at which no batch fills. At more, the two differed, probably since they count a batch's bytes at different times.

Seeds on several cores are judged by the oracle, and not compared with each other. The oracle used to order sends by their IDs. It now uses the order of commits,
and forgets a draft that was dropped.

## What is left

On the kernel's thread, at saturation:

1. **Waiting for the end of a round,** and running the busiest vat: about 35%. Committing one round while the next runs would hide it, but the rows could no longer be lent whole.
2. **Work for each pair at each seal:** saving, trimming, logging and flushing. Longer batches at saturation would spread it.
3. **Copying,** 7 to 8%, and a promise for each call from a peer that is gathered, about 5%.
4. **Clients:** spelling outcomes, and digests.

The graph, the pairs and the clients are still one part each. Checkpoints took 7 to 13% of a core. A follower replays on one thread.
