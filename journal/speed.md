# Where the time goes

Current figures are in [performance](../docs/performance.md). This is how they came about, and why some are misses.

## Measuring

The machines differ more than most changes do. The same commit settles a backlog about twice as fast on one as on
another, and Cap'n Proto ran at 128,000 calls a second on a Zen 5 and 63,000 to 87,000 on a Zen 3. A busy machine can
also *flatter* CPU per swap, because kernels that wait for a core gather larger batches. So only runs on one idle
machine are compared below. There were no hardware counters; profiles are `perf`'s timer samples.

`bench pair` awaits each call from its own suspended call and echoes the payload, as Cap'n Proto's benchmark does. A
join over a batch would save nearly half the cranks, and would not be the same work.

The lone operations were first timed from the thread that blocks on the runtime, which added two wake-ups that the bare
probe does not have. They are now timed inside a task. `idle_ratio` went from 1.56 to 1.45 over the commits that
include this, so that gain is at least partly the benchmark's and not the kernel's.

### Four figures that flattered

A review of `5359b7c` found these in the README. None was a wrong measurement; each was the wrong thing to measure or to quote.

| What it said | What was wrong | Measured again |
|---|---|---|
| Calls at 2.2 to 3.8 times Cap'n Proto | Cap'n Proto had 256 calls in flight and `TCP_NODELAY`, against our 2,048. We had tuned our side only. Every rate of its in this journal is of that setting. | 1.3 to 1.7 times, with 2,048 in flight and Nagle's algorithm on |
| 6 million calls settle in 17 to 43 s | They were an echo vat's. A settlement also has a timer, a record, and a commit or release behind each reserve. | The shipped escrow took 88 s, beside the echo vat's 27 |
| Ranges such as 183,000 to 424,000 calls, and a p99 of 5.5 to 15 ms | They left out runs that the tables below have | 129,000 calls; 4,800 settlements a core-second; a p99 of 24 ms, and once of 2.5 s |
| Everything | IDs and keys were in time order, so each new row went beside the last | Drills and benchmarks now draw random UUIDs |

## On an idle 32-core Zen 3

Each column was a fresh machine of the same kind.

| Figure | `d4c0af4` | `fd679c4` | `b838a7d` |
|---|---|---|---|
| `calls_per_s` | 130,000 to 139,000 | 140,000 | 94,000 to 119,000 |
| Caller's and callee's CPU, µs a call | 9.5, 6.5 | 9.3, 6.5 | 10.7 to 13.1, 6.8 |
| `settlements_per_core_s` | 3,400 to 4,000 | 3,590, 4,310 | 3,650 to 3,860 |
| `floor_ratio` | 2.3 to 2.4 | 2.33, 2.37 | 2.22 to 2.38 |
| `cranks_per_sync` | | 84 | 145 |
| `overload_throughput_ratio` | | 0.78 | 0.74 to 0.84 |

`pair` is worse in the last column, on the caller's side, and whether that is the commit or the machine is not known:
Cap'n Proto varied by 37% between those same three runs. Throughput for each core did not improve at all. What improved
was the tail: `main.toml`'s p99 went from 335 to 797 ms at the [baseline](baseline.md) to between 30 and 344, and its median from 15 ms
to 8.3, for 155 CPU seconds against 127. The baseline's entry has the runs side by side, in which `pair` was better
in all three and `settle` in two.

## Against version 0.1.0

`7d02813` and `7f70f95` in turn, three times, on one idle 32-core Zen 3. Every answer was right. The later commit's second
and third runs waited 10 s for their virtual processors, where the others waited about 1 s, but they also ran longer jobs
afterwards, so that may say nothing about these figures. On another such machine its p99 was 11 to 13 ms four times.

| Figure | 0.1.0 | `7f70f95` |
|---|---|---|
| `calls_per_s`, thousands | 136, 115, 119 | 185, 166, 206 |
| `settlements_per_core_s` | 4,282, 3,973, 4,802 | 6,600, 4,802, 6,884 |
| `lone_p50_ms` | 2.25, 2.59, 2.23 | 2.96, 2.92, 2.64 |
| `floor_ratio` | 2.38, 2.36, 2.31 | 1.84, 1.80, 1.91 |
| `overload_throughput_ratio` | 0.71, 0.61, 0.64 | 0.90, 1.25, 0.98 |
| `main.toml` p99, ms | 45, 85, 45 | 13, 24, 23 |
| `main.toml` p99.9, ms | 73, 224, 158 | 35, 33, 89 |
| `main.toml` `kernel_cpu_s` | 161, 159, 158 | 146, 150, 148 |

**The lone swap got slower, and its ratio improved only because the probe got slower still**: from 0.94 to 1.10 ms, to 1.38
to 1.62. So the better `floor_ratio` is no gain. Both now keep off the core that takes the disk's interrupts, and a thread
that sleeps on that core is woken sooner; that is the likely cause, and it was not measured apart. The same change is
what removed `main.toml`'s long stalls, so it trades half a millisecond of an idle network's median for the tail at peak.
The drill's clients and proxies also have the new allocator and keep off that core, so part of the gain in waits is the
harness's.

The gains came from [the crank's cost](crank-cost.md), [the tables](kernel-tables.md), [the allocator](memory.md),
[the store](storage.md) and [what was behind the waits](waits.md). The sections from the profile on describe version 0.1.0.

### `cd15ae6` and `bba57eb`

In turn, three times, on another idle Zen 3. The changes between them were for backlogs, and these figures did not move.
[Backlog](backlog.md#slack-for-the-promise) has the one that got worse.

| Figure | `cd15ae6` | `bba57eb` |
|---|---|---|
| `calls_per_s`, thousands | 203, 159, 183 | 183, 206, 206 |
| `settlements_per_core_s` | 5,973, 7,138, 5,286 | 6,584, 6,140, 6,866 |
| `floor_ratio` | 1.78, 1.76, 1.91 | 1.84, 1.79, 1.78 |
| `main.toml` p99, ms | 12.1, 12.2, 13.2 | 12.5, 14.8, 12.8 |

One Zen 5 gave 9,400 settlements a core-second, and 45 minutes later 17,000, with no change on that path. The first had
builds and tests on other cores, and only 20 cores of its own. Whether they were the cause, or its neighbours, is not known.

### `495d660` and `5b69efc`

In turn, three times, on a 32-core Zen 3 whose host was at times overloaded: the last row is how long its virtual processors
waited for real ones. The later commit's first run was cut off after 420 s, before its backlog had finished. The starved host is the
likely reason, but that run left no logs. Every answer that was checked was right.

| Figure | `495d660` | `5b69efc` |
|---|---|---|
| `calls_per_s`, thousands | 185, 148, 177 | 129, 187, 203 |
| `settlements_per_core_s` | 4,270, 4,294, 4,276 | 5,598, 5,544, 7,768 |
| `floor_ratio` | 1.99, 2.05, 1.82 | 1.99, 1.83, 1.79 |
| `overload_throughput_ratio` | 1.19, 1.15, 1.41 | 0.87, 1.15, 0.90 |
| `main.toml` p99, ms | 28, 19, 31 | 2,466, 14, 13 |
| `main.toml` p99.9, ms | 41, 29, 47 | 3,071, 17, 16 |
| 8 million calls over 300 peers, `settle_s` | 75, 101, 66 | cut off, 59, 57 |
| Waiting for processors, s | 51, 278, 342 | 1,720, 2, 3 |

The earlier commit met the busier host in the runs that ended, so the table flatters the change. [Footprints](footprints.md),
[netting](storage.md) and [cheaper cranks](crank-cost.md) were each measured apart, and add up to about a fifth of a swap's CPU. The
p99.9 is the work of [rests between background writes](waits.md#the-start-of-the-load).

**Overload got worse as a ratio.** Reading, refusing and answering a call that is not run is about 9% of the thread at twice
saturation, and none of that became cheaper. So the ratio should be near 0.9, and whatever is above that comes from larger
batches, or from the machine changing speed between the two phases. Refusing before the arguments are read would save a third of it, but a
repeat of a call that has run must never be refused, and only the kernel knows which those are.

## The profile behind the miss on swaps a core

One of three kernels at saturation, on a busy Zen 5, at 167 µs a swap in all. It was taken before the row cache was
rewritten.

| Share | Where |
|---|---|
| 50% | The kernel's thread, in our native code: about a third of it finding, changing and logging rows; the allocator 4 points |
| 14% | The vats' code |
| 11% | That thread's system calls |
| 5% | Its `memmove` and `memcmp` |
| 12% | The checkpoint thread, mostly netting the log |
| 8% | The sync thread |

No function had over 3.5%. A swap is nine cranks, and leaves lasting rows in three kernels: its status, its outcome and
that outcome's timer, and two statement lines. We concluded that only fewer rows could help. That was wrong: counted by
instruction, the profile was [not flat](footprints.md). At `b081dbe`, with those misses hidden, the kernel's thread is 74% of the CPU, the checkpoints
12%, the sync thread 10% and the writer 4%. Of that thread, cranks take 52 parts in 100 (the vats' own code 17), clients' and peers'
sockets 13, and sealing 7.

## Tried

| Idea | Result |
|---|---|
| Resetting a vat by cards | 22 µs a swap in the sandbox, against 27 to 492 for the others; [sandbox](sandbox.md) |
| Short copies inside WebAssembly, Cranelift's inliner | Nothing; [sandbox](sandbox.md) |
| Classes of sources, and refusing for a peer that is behind | Overload ratio from 0.27 to about 0.8; [scheduling](scheduling.md) |
| When to seal, and which thread syncs | [commit](commit.md) |
| The row cache | [kernel tables](kernel-tables.md) |
| Huge pages and allocators | [memory](memory.md) |

## Not explained

- **A lone swap takes 2.3 times its probe, while a lone call takes 1.45.** The second ledger explains only
  [part of that](waits.md#what-two-ledgers-and-direct-writes-do-to-the-floor).
- **Overload keeps 0.74 to 0.84, and admitted swaps wait 3 s.** Up to 16,384 entries for each peer may gather before
  calls are refused, and a call refused that way has already cost a crank.
- **Spikes at half of saturation.** 12 s at `fd679c4` on the idle machine gave p99 25 ms and p99.9 39 ms, against a
  target of 20. Ten minutes at `b838a7d` on a busy one kept memory level (218 and 216 MiB in the last two thirds), but
  refused over 1% of swaps, so it says nothing good about the tail.
- **Those spikes remained at `7f70f95`:** p99.9 was 61 ms over ten minutes on the Zen 5, while a bare probe on the same disk had
  7.9. On 8 cores, three
  runs of 150 s gave 77, 36 and 185 ms, with the probe at 23, 13 and 33. The cause was [found later](waits.md#the-interrupted-core-again).
