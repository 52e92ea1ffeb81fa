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
that outcome's timer, and two statement lines. Reaching 8,000 on the slower machine needs fewer rows and entries for
each swap, not a faster function.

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

- **A lone swap takes 2.3 times its probe, while a lone call takes 1.45.** The probe has five syncs and a swap has
  seven on one disk, which would allow 1.4 times more if the two ledgers' syncs did not overlap. That fits, but was
  not tested with a probe that has two ledgers.
- **Overload keeps 0.74 to 0.84, and admitted swaps wait 3 s.** Up to 16,384 entries for each peer may gather before
  calls are refused, and a call refused that way has already cost a crank.
- **Spikes at half of saturation.** 12 s at `fd679c4` on the idle machine gave p99 25 ms and p99.9 39 ms, against a
  target of 20. Ten minutes at `b838a7d` on a busy one kept memory level (218 and 216 MiB in the last two thirds), but
  refused over 1% of swaps, so it says nothing good about the tail.
