# Which thread syncs, and which has the sockets

## The problem

In `main.toml` the busiest kernel's thread was 98% full, with sockets, TLS and HTTP a third of its work. The other eleven had the opposite trouble. Since
[a hung disk once silenced a kernel](bugs/hung-disk-unseen.md), each sync went to another thread and back, and the kernel woke for every packet meanwhile.

## The design

Each [earlier trial](hub-thread.md) moved sockets between threads, which needs a rule for each socket. Here nothing moves but who drives the runtime that
has them all. And the kernel's thread syncs for itself again, but first leaves the whole loop where a new thread can take it.

| A way to sync with no hand-over | Verdict |
|---|---|
| `io_uring` | Its `fsync` runs on one of Linux's own threads, so the wake-ups remain. Not built. |
| Another thread answers health checks and pings during a hang | It needs a second copy of all that they read. Not built. |
| **Another thread takes the whole loop** | One `unsafe impl Send`, and ten wake-ups a second while there are syncs |

## One copy

`main.toml` with 6 s of load, on an idle 32-core machine, before [settlements were batched](settlement-redesign.md). The host was short of CPU in the second and third
runs, so only the first can be trusted. Percentages are the thread's share of a core.

| Own syncs | Sockets apart | p50, ms | p99, ms | CPU, s |
|---|---|---|---|---|
| Never (0f2613ba) | Only writes, while cranks wait | 10.1, 11.4, 50 | 140, 214, 2,030 | 52.1, 52.6, 56.7 |
| Never | Never | 12.7, 13.4, 15.7 | 245, 252, 263 | 51.8, 51.6, 53.2 |
| Never | From 70% | 9.8, 10.2, 10.2 | 23, 27, 23 | 57.9, 58.3, 58.1 |
| Always | Never | 10.4, 12.6, 27 | 109, 249, 287 | 44.6, 46.3, 49.4 |
| Under 35% | From 60% | 9.8, 106, 13 | 19, 288, 69 | 58.1, 49.5, 59.0 |
| Under 55% | From 80% | 9.6, 10.2, 45 | 21, 48, 324 | 51.5, 53.1, 56.7 |
| Under 75% | From 90% | 9.9, 12.8, 25 | 30, 69, 68 | 48.4, 52.0, 52.2 |

So by themselves, sockets apart take nine tenths off the p99 for 12% more CPU, and own syncs take 14% off the CPU. A lone swap went from 2.38, 2.45 and 2.73 times
the probe to 2.03, 2.05 and 2.49. **The aims of 7 ms, a third of the CPU and 1.3 times are all missed.** A lone swap's profile is flat, and its cranks and seals run cold.

With five kernels at 1,200 swaps a second on a busy machine, own syncs took a swap from 68 system calls and 22 context switches to 45 and 11, in one run each. Groups also fell, from 3.9 to 2.6.

The next trial had 4 s of load at da7fb5a1, whose first batching vats were dearer at this rate. It is one run each, since the host was starved in the other two.
The switches are in `alternatives/threads/batches.patch`.

| | p50, ms | p99, ms | CPU, s |
|---|---|---|---|
| 55% and 80% | 13.4 | 310 | 38.0 |
| And a batch waits for a busy log, where it ends after 1 ms | 14.4 | 1,011 | 40.8 |
| No own syncs; apart from 70% | 14.2 | 370 | 40.1 |
| 35% and 55%, with slices of 50 µs | 14.1 | 266 | 44.4 |
| **Both change at 70%** | 12.5 | 126 | 39.2 |
| And a batch waits for a busy log, and groups are 1 ms apart | 12.6 | 56 | 36.5 |

The fifth row was chosen as no worse, and simpler. The last is the best, and is not shipped: a fixed gap would slow a lone swap, and one that follows the load has not been tried.

## Three copies

The same, with 5 s of load at ff65bd7d, on a quiet host. The switches are in `alternatives/threads/three-copies.patch`.

| | p50, ms | p99, ms | CPU, s |
|---|---|---|---|
| As it was | 19.2, 19.0, 18.8 | 42, 65, 51 | 73.6, 70.6, 70.6 |
| The leader's kernel sends and syncs for itself | 21.0, 18.5, 20.1 | 60, 41, 169 | 71.9, 67.7, 69.2 |
| **A batch waits for the round before it** | 19.3, 18.8, 20.4 | 37, 39, 41 | 66.7, 65.5, 64.7 |
| And sockets are ignored meanwhile | 21.8, 21.8, 21.9 | 45, 45, 51 | 60.4, 60.0, 59.6 |
| All three | 23.3, 23.0, 21.4 | 49, 47, 54 | 58.8, 58.1, 59.3 |

[On eight cores](turns.md#tried-and-not-kept) the third row had lengthened the p99. At da7fb5a1 it took that from 197 to 127 ms and the CPU from 57 to 52 s, in one run.
Rounds 2 ms apart then gave 110 ms and 49 s at the same median, and 3 ms apart 95 and 44 at a median a fifth longer. **The aim of 16 ms is missed.**
In a profile, followers' replay was under a tenth of the CPU, so it was left.

## Wrong guesses

- That the 12 ms over the floor among sites came from the runtime's timer, which is up to 2 ms late and spaces the rounds. With a `timerfd` (f83a944a) the p99 was 39.1, 38.6 and
  37.9 ms against 38.1, 38.4 and 37.8, for 3% more CPU. It was taken out, and that p99 stays at 1.4 times the floor.
- That the hub slows its bystanders when 300 peers return. In one `bench storm` with 4,000 references each, their p99 went from 8.6 to 19.6 ms, and the bare probe's from 4.0 to 9.2.
  So one machine cannot show whether it does.
