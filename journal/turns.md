# What a turn costs below saturation

The aim was to halve `main.toml`'s p99 and CPU against 0.3.0. **Both are missed.** The changes here take about an eighth off
each, which wins back roughly what 0.4.0 had lost. With three copies CPU is still a tenth above 0.3.0's, probably because on a saturated disk each
sync that is saved makes room for another round. The whole file on 32 cores, two runs each in turn, with other changes to the
kernel and the vats too, and before the look was made conditional:

| | p50, ms | p99, ms | p99.9, ms | `kernel_cpu_s` |
|---|---|---|---|---|
| 0.3.0, one copy | 7.6, 7.4 | 12.8, 11.8 | 16.9, 15.0 | 163, 158 |
| Now | 6.8, 7.0 | 11.1, 12.1 | 13.6, 14.8 | 145, 147 |
| 0.3.0, three copies | 15.4, 17.1 | 32.2, 33.9 | 37.9, 38.8 | 242, 242 |
| Now | 15.0, 13.8 | 32.3, 33.4 | 38.4, 41.4 | 266, 268 |

Other figures are from 8-core Zen 5 virtual machines with real disks, on `main.toml` cut down to fit:

| Load | Kernels × copies | Swaps a second | Its busiest kernel, beside the real file's |
|---|---|---|---|
| Light | 5 × 1 | 3,500 | 0.6 |
| Heavy | 5 × 1 | 6,500 | 1.1 |
| Copies | 4 × 3 | 2,000 | 0.4 |

The same program's median moved between 3 and 8 ms within minutes, as its host's other guests came and went. So whole runs in turn
could not tell a tenth. Variants were built into one program, and every process changed variant by the wall clock each 200 ms. Waits were
taken in the client, and CPU in the kernels, for each such slot of a 24 s run. A p99 below is the median of the slots' p99s. Two variants
that did the same thing differed by up to 4% in CPU and 10% in p99.

## The floor

| For each swap, at the light load | 0.3.0 | `4ad28eb` | Always syncing on the kernel's thread |
|---|---|---|---|
| Syncs | 3.7 | 3.7 | 4.1 |
| Socket writes; reads | 8.0; 7.9 | 8.1; 7.8 | 8.6; 8.0 |
| `epoll_wait` | 6.7 | 6.8 | 5.1 |
| System calls that hand work between threads | 4.4 | 4.0 | 0 |
| Context switches | 14.0 | 13.7 | 10.5 |
| Reads of the thread's CPU clock | 0 | 2.2 | 2.2 |
| µs in the operating system; outside it | 315; 304 | 321; 378 | |

**Wrong guess.** We expected to find that the loop had gained system calls. It had not. The whole loss was outside the operating system,
in cranks and sealing, which run cold: cranks take 196 µs a swap here, where a whole swap takes 75 at saturation.

A sync costs 39 µs of CPU, a write 12 with its wake-up, and a read or a poll 2 or 3. So these batches cost 270 µs a swap in calls that
cannot be left out, and 345 with code that ran as warm as at saturation. Half of 0.3.0 is 310. Only fewer batches can reach that, and they lengthen
the wait. With syncs at least 0.8 ms apart, CPU fell by 14% and the median rose by 74%, in one run each.

## One copy

| Heavy load, each alone | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| As it was | 5.13 | 8.1 | 536 |
| A look at the sockets before sealing | 4.87 | 7.7 | 530 |
| Always syncing on the kernel's thread | 5.12 | 8.0 | 461 |
| In another run: as it was | 5.71 | 9.7 | 544 |
| **Up to four looks, and its own thread up to 8 KiB and 3 ms** | 4.80 | 8.3 | 475 |

[Syncing there more often](overlap.md#maintoml-the-target-of-half-was-missed) had been tried, and lost on the wait. Input that came during the
cranks just missed the batch, and waited for a whole sync more. The look takes it in, and the two changes together win on both counts.

The limit of 8 KiB matters on a slow disk. With 0.8 ms syncs at 12,000 swaps a second, limits of 2, 8, 16 and 32 KiB gave medians of 8.2, 8.2, 9.3 and
10.4 ms. With 0.7 ms syncs at 3,000 a second, 8 KiB took CPU from 332 to 208 µs at the same wait. The price is that a disk which hangs
without warning now takes the thread of a busier kernel with it.

Looking always made the median 5 to 8% longer at 300 swaps a second, in three runs, where the look nearly never finds anything. So a kernel looks only if
its batch began within two syncs' time of handing over the last. That was as quick as never looking.

## Three copies

| Change | Measured alone | Gain |
|---|---|---|
| The later follower gets up to 16 rounds in one message | Copies load; and `bench rounds`, 3 ms apart | CPU 5 to 13% less, and p99 no higher |
| Rounds overlap only if a round trip is at least half a sync | Copies load, with overlap switched off | CPU 2 to 7% less, at the same wait |
| Short rounds are twice as far apart | `bench rounds`, 3 ms apart | CPU 9% less, and a median 1% longer |
| Followers that hear their leader wake at each tick, not each beat | Copies load | 44 wakes a second for each process, where there were 88, and 27 in 0.3.0. Too small to see in CPU with 12 processes. |

Sparing a follower gives up the quicker of two answers in each round. On one machine the lighter load makes up for that. It has not been
measured on separate machines, where it may not. A stall of the prompt follower costs three usual waits and a round, or at worst a beat.

Doubling the gap between all rounds took the p99 at 40 ms apart to 316 ms, where an earlier machine had given 303. So only short gaps are doubled.

A dozing follower works out the beat from the clock whenever it hears something, so it gives a leader up at the same moment as before. `bench failover
--rate 2000 --strikes 6` gave these medians, in ms, before the second change above:

| | Killed | Power lost | Paused | Deaf | Disk full | Disk hung |
|---|---|---|---|---|---|---|
| `4ad28eb` | 39 | 106 | 112 | 105 | 47 | 148 |
| With the changes | 46 | 112 | 106 | 110 | 37 | 90 |

Four more runs of each in turn, on much busier hosts, gave 58, 78, 108 and 93 ms for a killed leader before, and 91, 68, 89 and 80 after.

## The tail

Nine swaps in ten wait under 1.3 times the median around them, and 99 in 100 under 1.7 times. Most of that is five visits, each waiting for a part of
someone else's sync. For the rest, we compared a profile of the moments at which the slowest 1% were open with one of the whole run. Only checkpoints
stood out: their netting and sorting were ten to twenty times as common. With three copies on one machine, 57% of the slowest swaps' time fell in one such
tenth of a second.

| The checkpoint's thread, at the copies load | p99, as a multiple of the median | p99.9 |
|---|---|---|
| As it is | 1.68, 1.73 | 2.08, 2.29 |
| `SCHED_IDLE` | 1.54, 1.56 | 1.79, 1.92 |
| Nice 10 | 1.71 | 2.53 |
| A time slice of 10 ms | 1.68, 1.61 | 2.13, 2.21 |
| The other threads' slices at 0.2 ms | 1.76, 1.74 | 2.48, 2.76 |

`SCHED_IDLE` is not shipped. A thread cannot leave that class without privilege, so on a full machine checkpoints would starve, perhaps under the log's lock.
With one copy it made little difference.

## Tried, and not kept

| Idea | Result |
|---|---|
| Resting after each sync, so that a crowded disk's queue is shorter | CPU 5 to 7% less, and waits no shorter: a fifth longer at the light load |
| Batches that only tidy a peer's tables, drops included, ride with the next | Nothing, in four runs of five |
| Ignoring the sockets for most of a sync that another thread makes | Nothing with one copy; from 4% less CPU to 5% more with three |
| Starting the next sync before writing what the last released | Nothing, or a longer wait |
| Letting the gateway's tasks run before each turn | Nothing, once the look was there |
| Not waking the loop to say that the log is free, unless it has a batch | Under the noise |
| A batch waits for a busy log for two syncs' time, not 1 ms | With three copies and syncs slowed by 1.2 ms, CPU 14% less. With real syncs, no less. The p99 over all slots was 14 to 25% higher in all four runs. |
| Huge pages for the heap | Nothing |
| **Each kernel's thread pinned to a core** | CPU 16% less and p99 12% lower, twice. These guests pack woken threads onto few cores, which we take to be why threads move so much. It would be tuning for them alone, and every thread that a kernel starts would inherit the pin. |

## Not built

- **Asynchronous direct writes.** `alternatives/turns/sync.c` compares three ways to sync 4 KiB. With twelve writers, a buffered write took 460 µs and 64 of
  CPU, a direct one 445 and 60, and `io_submit` with `RWF_DSYNC` 407 and 37. The flush is then sent by one of the system's own threads, so part of that
  CPU has only moved. It would overlap cranks and syncs with no second thread, but checkpoints would reread the log from the device.
- **One connection between two copies.** Each now carries bytes one way, so every message draws a bare TCP acknowledgement. Sending those is 2% of the CPU.

## An idle kernel's memory

It is still 35 MiB after a compile, of which 11 are anonymous. A search of that memory found the deployed module's header four times, each in a block of
0.6 MiB or more, and its code takes 1.6. No one of them is the 3 MiB that are needed, and nothing was changed.
