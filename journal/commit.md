# Commit: when to seal, when to sync, and on which thread

Three demands meet in the kernel thread's loop. A lone call should cost little more than its syncs and socket hops. A
saturated kernel should carry 100 cranks a sync, and keep its rate when each sync takes 5 ms longer. And a kernel that
is busy but not saturated, like the busiest in `main.toml`, should keep its waits short. The policy that was best for
the first turned out to be bad for the third.

Every variant is version 0.1.0 with a switch: `alternatives/commit/compare.sh` builds and runs them from `7d02813`.
[Waits](waits.md) has what a later trace showed. Figures are
single runs on quiet 8-core machines unless they say otherwise. Identical settings differed by about 20% there, so only
large differences mean anything.

## Threads

The gateway, the peers' sockets and the kernel share one thread, and the loop polls each socket itself. Traced with
`strace`, one hop of a lone swap is five system calls: `epoll_wait`, `recvfrom`, `pwrite64`, `fdatasync`, `writev`. No
other thread wakes. At saturation in `bench settle`, sockets' user-space code, TLS, the link, the gateway and JSON
together were about 5% of that thread, so a thread of their own had little to offer.

## Which thread syncs

| `bench commit` | Calls a second | `idle_ratio` | `slow_disk_ratio` |
|---|---|---|---|
| always the sync thread | 166,000 | 1.70 | 1.32 |
| always the kernel's thread | 95,000 | 1.37 | 0.06 |
| the kernel's, if it has nothing to run, the record is under 32 KiB and syncs take under 1 ms | 132,000 | 1.60 | 1.54 |

Blocking in the sync is the quickest for one call and ruinous on a slow disk. The third row looked like the best of
both, on the reasoning that a kernel with nothing to run loses nothing by blocking: what arrives meanwhile must wait for
the next sync anyway. That was wrong. Such input could have been *run* meanwhile. A kernel that alternates between
running and blocking is never idle, whatever its load, so it has no slack for a burst. On a quiet 32-core machine,
`main.toml`'s median wait was 18.9 and 15.4 ms with that rule, and 9.4 and 8.7 ms with the sync thread alone, which
took a quarter more CPU (65 s against 52 s).

What overlapping saves is one batch's running time, and what it costs is two wake-ups. So the rule now looks at the
size of recent batches: the kernel syncs for itself only while they average under 2 KiB, which is a few cranks.

| With that rule, and the batches below | Calls a second | `idle_ratio` | `floor_ratio` |
|---|---|---|---|
| as shipped, three runs | 170,000 / 177,000 / 172,000 | 1.52 / 1.47 / 1.50 | 2.14 / 2.11 / 2.00 |
| always the sync thread | 194,000 | 1.77 | 2.40 |

The price is that a disk which hangs without warning takes a lightly loaded kernel's thread with it, admin socket and
all, until the sync returns. The limits were [raised later](turns.md#one-copy).

## When a batch ends

| A batch ends | Cranks a sync | Calls a second |
|---|---|---|
| after every slice of work | 37 | 121,000 |
| as soon as the log is free | 51 to 58 | 132,000 to 160,000 |
| **when the log is free and nothing is left to run, or after 1 ms** | 206 to 215 | 170,000 to 177,000 |

"Sync whatever has gathered" gives small batches on a quick disk, because the log is free again after 0.3 ms. Waiting
while there is still work is not a batching timer: an idle kernel never waits. It does add up to 1 ms to each hop through a
kernel that is busy with something else. Limits of 0.5 and 2 ms could not be told from 1 ms in `main.toml`.

`slow_disk_ratio` was 1.04 to 1.08. It is above 1 because slower syncs make larger batches still.

That rule made bystanders of a backlog wait the whole millisecond at each hop, and made a half-loaded network pass its
work round in bunches. The kernel now says whom a batch has served, and the batch ends:

| The batch has served | And waiting are | It ends |
|---|---|---|
| Someone with a short queue | Only short queues | When the log is free |
| The same | Long queues or jobs | When the log is free, after at least 0.4 ms |
| Only long queues and jobs, or clients who are queueing | Anything | When nothing is left to run, or after 2 ms |

The first row was measured against waiting up to 1 ms, in turn on a busy Zen 5 at 16,000 swaps a second. In three pairs of
runs the median went from 3.7, 3.6 and 3.7 ms to 3.5, 3.4 and 3.6, and with a slower disk from 6.7 to 5.0; `main.toml` did
not change. Without the second row's 0.4 ms, sealing, waking and writing took 31% of a draining kernel's thread on tmpfs;
with it, [backlogs served in runs](scheduling.md) and every write handed to the writer, 15%. For the third row, `bench pair` on an idle Zen 3 made
199,000 and 171,000 calls a second at 1 ms, and 215,000 and 188,000 at 2 ms. At 3 ms it was no better than at 1, probably
because most of its 2,048 calls then fit in one batch, and the two kernels take turns.

## Syncs that no one waits for

The trace showed syncs that released nothing: a ledger taking a receipt and a drop, and a trimmed outbox. Such records
are now kept back until something does wait, or for 20 ms if an acknowledgement is behind them and 1 s if nothing is.
The aim is 600 kernels on one disk, where syncs are the scarce thing. Twelve kernels sharing 100 swaps a second for
10 s made 10,038 log syncs with it and 13,087 without, set-up included. On a pair and in `main.toml` it made no
difference that could be measured (`idle_ratio` 1.48 without it; CPU 50.7 s without, 51.6 and 52.9 s with), since a busy kernel's
next awaited record is never far off.

## The writer thread

`main.toml`'s p99 was about 300 ms while no step of any loop took more than a few. Timing each step on the busiest
kernel showed why. Its thread was 90% busy: cranks 50%, sealing 8%, socket writes 13%, reads 6%, the gateway and
`epoll_wait` 7%, and the rest blocked in syncs. It went through stretches of 200 to 700 ms in which its work never ran
out. The tail seemed to be queueing at a nearly saturated thread; [it was not](waits.md).

A write on loopback took about 25 µs, and each batch makes one for each of eleven peers. A kernel that has cranks
waiting now hands them to another thread. Writes fell to 1.5% of the busiest
kernel's profile. `bench commit` gave 162,000 calls a second without the thread and 172,000 and 177,000 with it; before
the other changes, 108,000 and 132,000. With fewer than four cores the thread is not started.

After these changes the node's own work, system calls included, is about an eighth of that thread. The rest is the
kernel's tables and the vats.

## Direct writes

Writing the log with `O_DIRECT | O_DSYNC` was timed alone (`alternatives/commit/direct.c`, interleaved, on a busy machine).

| Median µs / CPU µs for a record of | 600 B | 8 KB | 200 KB |
|---|---|---|---|
| buffered, file zero-filled 1 MiB at a time | 231 / 73 | 140 / 57 | 197 / 80 |
| buffered, zero-filled 4 KiB at a time | 209 / 54 | 134 / 48 | 281 / 140 |
| direct | 203 / 47 | 121 / 39 | 170 / 46 |

Direct writes are the cheapest, but checkpoints and lagging copies reread the log and would then go to the device.
The store took the other half of the gain, and zero-fills in small pieces.
