# The slowest 1% of `main.toml`

The limits are 15 ms at p99 and 40 at p99.9. Version 0.1.0 had a median of 8 ms and a p99 of 30 to 344. The busiest
kernel's thread was 90% busy, so the explanation on record was queueing, and the plan was to move sockets, TLS and JSON
off that thread. That was wrong, and none of it was built. A thread that batches is nearly always "busy": at 84% it still
spends only 40% in cranks, and seconds without an incident had a p99 of 9 to 14 ms. The tail was four kinds of incident.

They were found with a trace of every step of the loop, with its CPU time beside its wall time
(`alternatives/waits/compare.sh`). On a shared machine, `chrt -r 1` keeps other work out of such a trace; it also hid the
third cause, which showed only on an idle machine.

| Incident | How it showed | Remedy |
|---|---|---|
| A checkpoint holds the disk | Log syncs of 40 to 106 ms on all twelve kernels at once, just before each of one kernel's checkpoints | Pacing its writes; [storage](storage.md) |
| The allocator returns memory | Steps of 8 to 15 ms, all CPU, about a second after a checkpoint; inferred from the timing, and gone since | Purging on another thread; [memory](memory.md) |
| A thread lands on the core that takes the disk's interrupts | One kernel's steps took 10 to 25 times their usual CPU time, for 150 to 700 ms, with normal syncs | Keeping off that core |
| The cache is swept | Waits of 20 to 50 ms after each checkpoint, in `bench settle --soak-s` | Sweeping 1 row for each µs of work, not 16, unless the cache is filling fast |

## The interrupted core

The virtual disk has one queue, and all its interrupts go to one core. Twelve kernels make 14,000 syncs a second. The
guest's Linux does not account for interrupt time, so it sees that core as idle, and charges the interrupts to whichever
thread is there. A kernel's thread that falls behind there stops sleeping, and so is never placed again.

Pinning one kernel's thread to that core on a Zen 5 made its cranks 1.65 times slower than on another. A slowdown of 25
times was never produced on purpose, so the mechanism is inferred. The remedy's effect was measured, on an idle 32-core
Zen 3:

| `main.toml` | p99, ms | p99.9, ms |
|---|---|---|
| Any core, `cb18911`; two of the three with other batch settings | 85, 553, 446 | 359, 929, 588 |
| Any core, `6b1d59f`; this run also had a stall of the disk | 191 | 283 |
| Off that core, `6b1d59f` | 12.4, 12.5, 13.2 | 27, 31, 32 |

A process reads `/proc/interrupts` once, and gives up a core only if that has had over half of the disks' interrupts
and eight or more are allowed. The lab does the same for its clients, proxies and probes. Moving only once a thread finds
itself slow would suit interrupts that wander, but pays for each incident first, and was not built.

## The start of the load

The first 100 ms were most of the p99.9, which passed its limit of 40 ms in one run of three on a slow machine. Load begins 50 ms
after set-up, while all twelve kernels are checkpointing their standing references to the one disk. We had put that down to
the drill. But kernels that share a disk and a load will always tend to checkpoint together. Each kept one piece of
256 KiB in flight, so a log sync queued behind twelve, and took 2.5 to 3.5 ms where it later takes 0.4.

A job now rests five times as long as each piece took. That needs no knowledge of the other kernels: the more of them
write, the longer a piece takes. With the first 4 s of `main.toml`, in turn, on a Zen 5 in a slow spell:

| Background writes | p99, ms | p99.9, ms |
|---|---|---|
| One piece after another | 50, 36, 47, 49 | 56, 44, 56, 58 |
| **With rests** | 14, 15, 15, 15 | 16, 17, 18, 17 |

Resting whenever the store is not yet behind was rejected on paper. While a backlog fills, one leisurely checkpoint would
let six more pile up, and stall the kernel. So rests end once the log has grown by half a segment. A limit of 1 s for each job
was not enough either: [a review](independent-check.md#after-the-second-round-of-changes-for-speed) found that a checkpoint frees nine
segments, each a job. They now share the second.

## Settings that made no difference, or a bad one

One run each on the same idle machine, at `6b1d59f`:

| Variant | p50, p99, ms | Kernels' CPU, s |
|---|---|---|
| As shipped | 7.9, 12.4 | 144 |
| Always sync on the sync thread | 8.1, 13.0 | 158 |
| Always sync on the kernel's thread when it has nothing to run | 8.5, 15.1 | 105 |
| Batches of at most 0.5 ms, not 1 | 7.9, 13.6 | 146 |
| Poll for 0.3 ms before sleeping (`cb18911`, any core) | 7.3, 31.5 | 201 |

The third row is a real trade: 27% less CPU for the whole of the slack. The wait matters more.

## A lone swap, hop by hop

One typical swap on a Zen 5, in µs. *Read* is from waking until the entries are in the kernel.

| Hop | Read | Cranks | Seal | Sync | Write |
|---|---|---|---|---|---|
| Escrow: reserve both legs | 7 | 194 | 24 | 284 | 69 |
| Ledger | 26 | 91 | 16 | 530, beside the other's | 28 |
| Escrow: commit | 8 | 65 | 15 | 161 | 51 |
| Ledger | 17 | 64 | 14 | 219, beside the other's | 21 |
| Escrow: answer | 17 | 61 | 13 | 252 | 87 |

The same cranks take under 100 µs in all at saturation. The profile of lone swaps is flat, with no function of ours
over 1%: each runs once, cold, on a core that has just woken. With free syncs (tmpfs) a lone swap took 1.2 ms and the probe
0.1 to 0.2. `floor_ratio` 1.5 allows about 0.5 ms for all of that and for the second ledger's syncs, so it stays a miss.

Two things in the trace were avoidable. The first leg's answer made the escrow sync, only to send `Finish`, and the second
leg's answer waited behind that sync; entries that only tidy a peer's tables now share the next one. And the client's
answer was written after the two ledgers' receipts; it now goes first. The ratio on the idle Zen 3 was 2.2 to 2.4 before,
2.0 to 2.1 with the first change, and 1.8 in one run with both, when the disk was slower.

Polling for 1.5 ms before sleeping, to stay warm, made a lone swap *slower* there: 3.1 to 3.3 ms against 2.2. That guest
packs woken threads onto busy cores, which is the likely reason.

### What two ledgers and direct writes do to the floor

`alternatives/waits/floor.c` is the bare probe with one ledger or two, and three ways to write. Variants take turns; medians
in µs, three runs on a Zen 5 with other work on other cores.

| Writes | One ledger | Two |
|---|---|---|
| Buffered, then `fdatasync` | 1,045, 987, 1,375 | 1,206, 1,219, 1,462 |
| `O_DIRECT`, then `fdatasync` | 1,086, 1,050, 1,270 | 1,352, 1,197, 1,453 |
| `O_DIRECT` and `O_DSYNC` | 1,071, 975, 1,364 | 1,190, 1,081, 1,475 |

The guess had been that the second ledger costs 1.4 times, as seven syncs over five. It costs 1.06 to 1.24. Direct writes
gained 11% once and nothing twice, so the log stays buffered. The median of 499 traced swaps on that machine was 1.89 ms
against a probe of 1.20: syncs 1.18, hops 0.37, cranks 0.23 and sealing 0.04. No one part holds the 0.1 ms that is missing.
In the machine's quick spell an hour later, the same code gave ratios of 1.34 to 1.64.

## Ten minutes, traced

A run of ten minutes at half of saturation had had a p99.9 of 61 ms, and had never been traced. A traced one, on another
Zen 5 at the same rate, gave 9.4 ms. Of 10.8 million swaps, 3,300 waited over 20 ms, in nine incidents. Eight were looked
at, and in each, all three kernels had syncs of 8 to 27 ms at the same moment, with no long step and no checkpoint ending. Most came a multiple
of 5.1 s apart, which is how often Linux writes back old dirty pages. That machine keeps them for 600 s, and builds had run
about that long before. So they are probably other files' writes. The run of 61 ms had a quiet probe, so it was something else.

### The interrupted core again

Runs on 8 cores fell into two kinds, with a p99.9 of 11 to 16 ms or of 59 to 184. We suspected the new rests, noisy neighbours, and a kernel
stuck in short batches. Four traced runs ruled out the rests: there was one of each kind both with and without them. In each spike one
kernel's thread was 96% busy with its usual work, with no long step and normal syncs. Logging its core settled it: in four
of the five worst spikes it was on the one that takes the disk's interrupts.

The rule for keeping off that core had counted every device. On a machine that had just started, the network and the host's socket had
had more interrupts than the disk, and the core's share was 49% on one such machine and 63% on two others. A second run on the same
machine was always good, which is why tracing had never caught it. Only disks count now. The earlier runs of 61 and 73 ms were not traced, but
fit this.

It is not the whole story. With the fix, ten minutes on three fresh machines gave 13, 15 and 58 ms. The last was the slowest machine,
and was not traced. A kernel at half of saturation is already about 80% busy, because its batches are small, so a machine that slows by
a quarter may be enough. Longer batches while clients are a crowd gave 11 to 15 ms in four short runs, against 13 to 59 without; but the
one bad run was on the interrupted core, so that shows little, and it was not kept.
