# The floor of a settlement's durable steps, and what `main.toml` had lost

**Problem.** `main.toml`'s p99 had gone from 25 ms in 0.7.0 to 34, with one copy and with three. And a small member's settlement made about seven groups, each of which seemed dear.

**Method.** As in [second-sync](second-sync.md), variants took turns of 3 s in one long run on 32 idle cores. This time each kernel also counted its groups and timed the phases of its loop, in 0.7.0 too.
`alternatives/cheap-syncs/` has the switches, for 53c2ba48, and a probe of one sync. Each p99 is one slot's. Hosts differed by a tenth, so compare only within a table.

## The floor

| | Floor | Counted | Why |
|---|---|---|---|
| Steps in a row | 5 | 5 | Below |
| Groups at a small member, for each settlement | 3 | 3.05 | The first ledger's answer, acknowledgements and trims already wait for the next group |
| Groups at its two ledgers | 4, less what they share | | |
| System calls for a group, at one of three copies | 2 | 3 | The count, which is not synced |
| Requests to the disk for a sync | 2 | 2.3 when busy, 3 when quiet | The inode, below |

No step can go while the [promises](../docs/promises.md) stand. The first four each guard a message, and the last an answer, that depend on a crank (promise 6).
An answer at the decision takes three, and a client can [ask for that](protocols.md). But `settle`'s own answer says that the legs are applied.

**The inode.** These machines' ext4 has no journal. There `fdatasync` also writes the inode's block whenever the file's time has changed, which is every 4 ms. So a quiet copy writes 8 KB for a group of 1.5 KB, and that is most of a settlement's bytes.
No way of writing leaves the time alone. A flush by way of another file would skip that write, but only this file system would then have the data.

| `probe.c`: µs of waiting; of CPU | 100 writers, 1.5 KB each 10 ms | 12 writers, 6 KB each 0.5 ms |
|---|---|---|
| **One sync and a count, as one of three copies** | 476; 90 | 358; 66 |
| No count | 452; 81 | 359; 64 |
| That, in a file that was zeroed 4 KiB at a time | 417; 78 | 386; 68 |
| That, with `O_DIRECT` | 436; 79 | 403; 60 |
| And with `RWF_DSYNC` | 442; 76 | 366; 58 |
| A single copy, as it was: the group and its echo, a sync, the count, a sync | 1,426; 163 | 886; 135 |
| With no echo | 1,186; 152 | 844; 121 |

So the most that three copies could save is 14 µs a sync, or 0.2 ms of a settlement's 7.1. It would take the count, which tells a copy of a log that has been cut short, and the cached log that checkpoints and followers read. Neither was done.

Writing and syncing were 8.5% of a profile of 24 such members with three copies, the drill's own threads included.

**Timers.** A settlement sends the eight messages that it must, and two acknowledgements at a link's tick. But it also sets two timers of 20 ms, for an acknowledgement and a trim, which wake a quiet kernel though a group has made them needless.
[A patch](alternatives/cheap-syncs/patient-acks.patch) makes both 100 ms while little waits. In 10 s of `small-members.toml` the kernels then took 69 and 70 s of CPU against 69 and 71, with as many sleeps and writes. Four scenarios of the simulator also failed beside it. So it is not shipped.
It would also save the escrow a group where one ledger answers over 20 ms after the other, which was not measured.

## One copy: both writes at once, which is not shipped

A count may be written only after the log's sync, so a group waited for a write, a flush, a write and a flush. An echo needs no such order. In [a patch](alternatives/cheap-syncs/echo-in-state.patch) it goes to `state` beside the group, and the two files are then synced in turn.

| One copy | p50, ms | p99 | The two syncs, µs | CPU, % |
|---|---|---|---|---|
| As it was | 18.7 | 27, 29 | 1,232 | 876 |
| No wide gaps | 17.3 | 25, 24 | 1,182 | 874 |
| That, and the echo in `state` | 14.8 | 23, 22 | 906 | 852 |
| 0.7.0, with one sync | 16.8 | 24, 23, 23 | | 905 |

An earlier probe had found too little in this. It had left out that twelve kernels fill the disk's one queue, so that each request saved shortens the others too.

| What hides the loss of the last group | As shipped | With the patch |
|---|---|---|
| The log's sync is lost | It is reported | It is put back |
| Both syncs are lost (N2) | Hidden | Hidden |
| The log's sync is lost, `state` is damaged in one place, and the power goes | Hidden, if that is the count | Hidden, if that is the echo |
| The group and its echo are both damaged | Reported | Reported, unless the power went before the count was written back or another group came |

**The last row is why it was taken out again.** After a power cut, two damaged places would hide a loss, where it takes three. Keeping the log's own echo too would mend that, for part of the gain, and was not tried.

Syncing both files on two threads would save another flush's wait. But Linux merges flushes that meet, and one lost flush would then be both syncs.

## Near peers were taken for far ones

A kernel that is 70% busy widens its gap up to two round trips to its peers. [That rule](spare-wait.md) was meant to leave one machine alone, and was never timed. But a round trip is measured between kernels' threads, once a second, and includes their rests and syncs.
At the busiest kernel even the least was 0.9 to 2.2 ms, by run, where the path takes 0.1. So its gaps were 1.8 to 3.5 ms, and it is in over half of the settlements. Spacing now takes 2 ms off each round trip.

| Three copies | p50, ms | p99 | At the busiest: gap, µs | A slice of work | A seal |
|---|---|---|---|---|---|
| As it was | 20.9 | 39, 33 | 3,520 | 514 | 319 |
| **No wide gaps** | 18.5 | 35, 28 | 1,500 | 365 | 234 |
| That, and a helper that stays awake, as in 0.7.0 | 18.4 | 29, 28 | 1,500 | 254 | 206 |
| That, with 0.7.0's modules | 18.1 | 25, 29 | 1,500 | 249 | 153 |
| 0.7.0 | 17.3 | 25, 25, 25 | 1,500 | 239 | 139 |

The rest of the loss is the two below it. The helper that stays awake costs 1 to 4 cores, so it is not brought back.

| The patch and this change, in turn with 53c2ba48's kernel on a slower host | Before | After |
|---|---|---|
| `main.toml`: p50, ms | 21.2, 22.1, 23.9 | 18.6, 18.4, 17.8 |
| Its p99 | 33, 35, 41 | 30, 32, 30 |
| With three copies: p99 | 41, 32, 36 | 41, 34, 32 |
| `bench settle` on four cores, thousands a second | 70, 70, 66 | 72, 76, 74 |
| `bench pay` | 31, 37, 35 | 36, 35, 37 |
| A lone payment, ms | 10.1, 8.7, 9.0 | 6.4, 7.3, 7.8 |

With the patch and the other changes up to 1f3fad8a, the p99 was 24 and 27 ms with one copy, and 31 and 32 with three.

A later trial switched only the 2 ms, in turn. In `main.toml` with three copies, the slots' p99s were 29 to 43 ms with it and 29 to 42 without, so there **the gain is within the noise**. It depends on what a run's links happen to measure.
Links of 2 ms now count as near too. That trades CPU for the wait, in 12 s of `busiest-member.toml` that rise to 24,000 a second with no fault:

| | p50, ms | p99 | CPU, s |
|---|---|---|---|
| The whole round trip | 52, 52 | 66, 67 | 61, 62 |
| **Less 2 ms** | 47, 46 | 57, 58 | 75, 73 |

## What stands in the way of 15 and 20 ms

**With no syncs at all, the p99 was 23 to 26 ms with one copy and 29 to 34 with three,** before the change to spacing. The busiest kernel's thread is 87% busy beside its helpers. Its batches take 1.3 to 2 ms, and it hears of a sync's end 0.7 to 1.3 ms late. Only cheaper cranks shorten those.

These made no difference outside the noise: no gap, gaps of 0.5 or 2.2 ms, sealing as soon as the log is free, no last look, no rest, earlier help with syncs, always four threads for vats, shorter slices, and handing a record to a busy log with three copies.
