# Where a swap waits, and how far apart groups should be

## The problem

`main.toml` had a median of 11 ms, where five bare syncs take 1.5, and a swap cost 1,000 µs of CPU, where a saturated one costs about 100. The aims were a p99 of 7 ms and a third of
that CPU. The guess was that small groups cause both, by crowding the disk and by their wake-ups. **Both aims are missed, and spacing gains only a little.**

## Method

Variants were built into one program, and every kernel changed to the next each 2 s of one long `main.toml`, on an idle 32-core virtual machine. The last 1.5 s of each slot count. A
median is over two or three slots, and each p99 is one slot's. A slot inherits any backlog of the one before. Variants that hardly differ were up to 5% apart in CPU, and 1 ms at the median.
The switches and scripts are in `alternatives/spacing/`: apply `seal-first.patch` and then `switches.patch` to 8a1fdfcc.

## The wait, hop by hop

A swap visits its escrow three times and its ledgers twice, and each visit has one sync. None can go: each guards a message or an answer that cannot be taken back. These are means, in µs, with no spacing and vats on one core.

| Part of a visit | The busiest kernel | The other eleven | Those, with no `fdatasync` |
|---|---|---|---|
| From the sender's gate to the receiver's engine, through the drill's proxy | 407 | 432 | 330 |
| Cranks, the wait for the log, and the seal | 816 | 483 | 245 |
| From the hand-over until the gate opens | 1,172 | 807 | 154 |
| Groups a second | 821 | 968 | 1,769 |

So a visit takes 1.7 to 2.4 ms, and five make the median of 10.9. The proxy is about 70 µs of each. A kernel with help adds four hand-offs: from `sockets`, to `sync` and back, and to `sockets`.
**With no syncs at all the median was still 5.5 ms,** and at half the rate the p99 was 9.7. So no way of syncing reaches 7 ms on this machine, until cranks cost far less.

The disk took 32,000 requests a second, at 180 µs for a write and 125 for a flush. A sync is two writes, at times one of the inode, and a flush that it may share.

## Spacing

A fixed gap would slow a lone swap. Counting a group's inputs does not tell one from a crowd, since a lone settlement brings an answer for each leg. But nothing comes *during* a lone swap's syncs,
so that is the test. A kernel that rests also leaves its sockets unread, and holds back `Finish`.

| One copy | p50, ms | p99, ms | CPU µs a swap | Groups a second, of the eleven |
|---|---|---|---|---|
| No spacing | 10.9 | 207, 50 | 1,090 | 968 |
| Only holding back `Finish` | 10.8 | 94, 25 | 1,055 | 958 |
| Only a gap of up to 1 ms | 11.5 | 41, 27 | 1,008 | 848 |
| **Both** | 11.2 | 71, 19 | 1,011 | 860 |
| Both, at 1.5 ms | 13.1 | 339, 21 | 911 | 633 |
| With [vats on several cores](cores.md), as they first were: no spacing | 13.6 | 20, 29 | 1,885 | 802 |
| **Both** | 12.5 | 20, 22 | 1,723 | 811 |
| Both, at 2 ms | 14.9 | 21, 24 | 1,518 | 481 |

The gap takes 7 to 9% off the CPU. Holding back `Finish` is within the noise. In the first five rows the busiest thread was full, so their p99s say nothing.

| Three copies: the longest gap | p50, ms | p99, ms | CPU µs a swap |
|---|---|---|---|
| None | 18.7 | 38, 55 | 1,523 |
| 1 ms | 18.6 | 35, 42 | 1,516 |
| 2 ms | 21.2 | 59, 138 | 1,321 |
| 3 ms | 22.6 | 43, 35 | 1,249 |
| With vats on several cores: 1 ms | 21.8 | 47, 32 | 2,611 |
| **1.5 ms** | 21.6 | 38, 29 | 2,625 |
| 2 ms | 24.2 | 37, 35 | 2,605 |

A round takes 1.6 ms when 36 logs share the disk, so the chosen gap hardly acts there. A longer one trades the wait for CPU.

With gaps of 0, 10 and **30** µs for each peer, `bench hub --cores 16 --references 400` peaked at 26,900, 26,300 and 31,200 swaps a second, in one run each. What that costs bystanders while
hundreds of peers return was not measured. A lone swap took 2.27 times the probe without spacing, and 2.23 with it.

**Wrong guess.** We expected fewer syncs to be quicker ones, as they are for a bare probe. In place a sync took about 800 µs at any of these rates.

## What did not help

| | Result |
|---|---|
| Each kernel's thread on a core of its own; its other threads too | CPU 2 and 4% less. Threads wait for a core only 3% of the time. |
| Time slices of 0.1 or 20 ms | The median was 2 to 3 ms longer. |
| Huge pages for the heap | The eleven's threads 4% less, and 311 MiB against a limit of 256 |
| Sealing a batch of 0.6 ms before running more: `seal-first.patch` | The busiest kernel made half as many groups again, for 5% more CPU. The median was 18.4 ms against 17.5, and with copies the same. |
| On top of that, running short queues for 0.4 ms before a seal | A median 1 to 2 ms shorter, which the host's drift could explain. Nothing for a lone swap. |
| No last looks at the sockets | CPU 3% less, and a median 1 ms longer |
| No kernel ever has help; all always have | CPU 894 and 1,152 µs, against 1,011. Without help the busiest falls seconds behind. |
| No echo, as a bound | A sync is 90 µs shorter, and the median no different |
| No write of the count of frames, as a bound | Nothing |

Direct writes were timed in C, with 3 KiB groups and their echoes. These are medians and CPU, in µs. They are no quicker, and checkpoints would reread the log from the device.

| | One writer | Twelve, without pause | Twelve, 1 ms apart |
|---|---|---|---|
| **Buffered, then `fdatasync`** | 140; 85 | 511; 59 | 355; 80 |
| Both direct at once, then `fdatasync` | 156; 76 | 602; 56 | 328; 68 |
| Both direct, with `RWF_DSYNC`, whose flush another thread pays for | 205; 55 | 657; 32 | 388; 52 |

## Where the CPU is

| Of 1,000 µs a swap, with vats on one core | |
|---|---|
| Kernels' threads outside Linux: mostly tables and vats, running cold | About 570 |
| Those threads in Linux | 160 |
| `sockets` | 120 |
| `sync` | 75 |

No function has 3% of the first row. Halving the rate took only a quarter off the eleven's threads, so most of it seems to be paid for the first crank of each kind after a sleep. Pinning does not keep that warm.

## Clients on several threads

All of a busy kernel's clients shared the thread `sockets`. Giving out connections by their count, as for peers, would cost a quiet kernel threads and hand-offs. So a connection's task moves only once `sockets` is
full, and its socket stays where it is watched.

The first version hardly used them. Under many HTTP clients the kernel's thread fell idle as soon as it had help, so the help ended every 50 ms. It now lasts while the whole process is busy. With 2,700
connections the four threads shared the work within 8%, and another connection's median fell from 310 to 370 ms to 22 to 56, on a crowded machine.
