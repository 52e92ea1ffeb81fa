# Storage

## What holds the checkpoint

The starting design named redb, with our own checksums and packed rows, and fjall as the rival. The needs were:

- no flipped bit is ever served, and opening does not read the whole store to be sure of that;
- the simulator can stand in for the disk;
- a backlog drains at several hundred thousand rows a second, with gets on the kernel's thread;
- a full disk can still drain, which means knowing which writes need new space.

Once rows are packed into checksummed blocks, the code that is ours already merges, splits and checks leaves. What
redb would add is the levels above them and a free list. A checkpoint changes only in bulk, in key order, with one
writer, so those came to about 400 of 900 lines. We built that tree, and the three rivals in `alternatives/storage`.

All four have a 32 MiB cache and sync each commit. The tree's figures also include rereading and netting the log and
zeroing its segments, which the others were not asked to do. fjall is fed through its bulk ingestion, so its own journal
costs it nothing.

Times are CPU, in µs, from one run each on an otherwise idle 8-core virtual machine with ext4.

**A backlog** of 3 million calls, three rows each, filled and drained in order (`queue`):

| | Tree | redb | redb, packed | fjall |
|---|---|---|---|---|
| Fill, a call | 0.79 | 4.34 | 0.99 | 1.92 |
| Get, a row | 0.08 | 0.33 | 0.16 | 5.57 |
| Drain, a call | 0.20 | 2.74 | 0.66 | 0.89 |
| **In all, a call** | **1.2** | **8.1** | **2.1** | **19.5** |
| Disk when full, MiB | 870 | 1,372 | 848 | 1,188 |
| Opening when full, ms | 4.5 | 0.3 | 0.3 | 6.6 |
| Peak memory, MiB | 76 | 70 | 72 | 262 |

**A million skewed accounts.** Each of a million swaps changes two, and adds a random key (`accounts`):

| | Tree | redb | redb, packed | fjall |
|---|---|---|---|---|
| Get an account | 1.19 | 1.60 | 2.47 | 5.13 |
| Miss a key | 1.34 | 2.77 | 4.76 | 2.82 |
| Checkpoint, a swap | 6.44 | 14.68 | 23.68 | 1.40 |
| **In all, a swap** | **10.2** | **20.7** | **33.4** | **14.5** |
| Bytes written, a swap | 5,180 | 11,068 | 12,747 | about 700 |
| Peak memory, MiB | 49 | 49 | 57 | 108 |

fjall's gets include compactions that ran meanwhile on its other threads. By the clock they took 3.25 µs in the first
table, and 2.84 and 1.62 in the second.

**Flipped bits**, 300 tries on a store of 5,000 rows (`flips`):

| | Tree | redb | redb, packed | fjall |
|---|---|---|---|---|
| Reported | 268 | 25 | 238 | 279 |
| Harmless | 32 | 48 | 62 | 21 |
| Wrong answer | 0 | 227 | 0 | 0 |

Packed redb gave no wrong answer here, but its own pointers and keys are unchecked when read, so it could still miss a
block or find a stale one. The tree's checksums are in its pointers, which rules that out.

**We chose the tree.** It costs least on both, once gets are counted, and gets are the part that runs on the kernel's
one thread. Packed redb is close on a backlog, and fjall on accounts. fjall cannot run on a simulated disk, which would
have ruled it out alone.

**What it costs.** Each random key dirties a page of its own, so the tree writes about seven times fjall's bytes on
accounts, and that grows towards two pages a swap as the table of idempotency keys grows. If the disk's bandwidth or
wear becomes the limit, sorted runs for the few tables with random keys are the thing to try. It is also a storage
engine of our own to keep right. Against that, tests flip a bit in every byte of a store, and run 12,000 seeded crashes.

Wrong guesses:

- That redb would be too slow for the simulator. In memory it opens in 40 µs and commits 20 rows in 74 µs; the tree,
  with its log and at full size, takes 323 and 33 (`tiny`).
- That packing would help redb everywhere. It made a backlog four times cheaper, and random updates dearer than no
  packing at all, because each one now rebuilds a block. Our packed reader is simple, so part of that is its fault.
- That fjall's defaults would do. With filters unpinned it had read 355 GB after 24 s of `accounts`, and we stopped it.
- That `ru_oublock` counts bytes written. It charges a whole large folio for each page dirtied, and made the tree look
  three times worse than it is. The figures count bytes passed to `write`.

## Knowing a copied store

The first mark was one file's inode number and birth time, on the belief that no copying tool keeps them. But `cp` onto
existing files keeps both, and that is the usual way to put a copy back: a kernel restored so served a stale balance
until it met a peer. The mark now includes the time at which the lock file last changed, which `cp` cannot set.

But `chmod -R`, `chown -R` and `cp -al` change that time too, and a healthy kernel then waited for all its peers. After
`cp -a` onto the old files, every field of `stat` looks as it does after `chmod`. The marks weighed:

| Mark | Why not |
|---|---|
| Excuse a new time of change if the mode, owner or link count changed | `chown -R` to the same owner changes none of them, and a copy followed by `chmod` would pass |
| A file whose name counts the boots, which a copy over the directory leaves behind | It misses a copy taken earlier in the same boot |
| A symbolic link's birth time | `cp -p old/* store` follows the link |
| **An empty file with space set aside past its end** | Chosen. Writing over a file truncates it, which frees that space, and copying does not bring it back |

The seal is tried once when it is made, and the old mark stays where it would not break. Both halves of a `cp -al` have
the same inodes, so the directory's birth time tells them apart, and the half that is a copy takes its own files before
it writes.

## The log

**Torn or damaged?** The usual rule, that a bad last entry is a torn tail, silently drops a confirmed record if a bit
flips in it. A marker written after each sync would tell them apart, at one more write each time. Segments are zeroed
anyway, so we use that: a torn entry has a sector of zeros or a zero at one end, and a flipped bit makes neither. Each
header also says which earlier entries had been synced, which catches a zeroed sector before the tail. The price was that
a recycled segment was zeroed again, so the log was written twice, until [stamps](aged.md#the-log-was-written-twice) took that away.

That rule forgot that data can be zeros. A memo of 1,500 zero bytes gave its record a sector of zeros, so any flipped bit
in it passed for a tear, and a confirmed settlement was cut. The test that flips every byte missed it because its values
were never zero. The cures weighed:

| Cure | Why not |
|---|---|
| Count the zero sectors in the header | A sector with one bit set still becomes zeros by one flip |
| Search for the one bit that mends the checksum | Quadratic in the record, and that same sector is truly ambiguous |
| A marker byte inserted in each sector | Exact, but an entry's length then depends on its place, and reading must copy |
| **Mask eight bytes in each 256** | Chosen. It is done in place, and touches one cache line in four |

The mask is a hash of the data's checksum, so no data can be chosen to cancel it. Each header counts the entries before
it that were unsynced, so the rule does not depend on there being one write in flight.

**Truncation** for Raft is an entry with an earlier index, and no write of its own. So it is atomic with the entries
that replace the old ones.

**A failed sync** leaves Linux serving pages that never reached the disk. Opening the store again would find them and
confirm them. Rewriting the tail at each opening was the first plan, but it misses a failed zeroing of a torn tail. The
file's cache is dropped when a sync fails, and the simulated disk does the same.

**The cost of a sync** is most of the CPU at light load. One write and sync of 600 bytes, with the variants
interleaved on a busy machine:

| | Median | CPU |
|---|---|---|
| Buffered, file zeroed in 1 MiB writes | 231 µs | 73 µs |
| Buffered, zeroed in 4 KiB writes | 209 µs | 54 µs |
| `O_DIRECT` and `O_DSYNC` | 203 µs | 47 µs |

Long writes make large folios, which each later sync walks. A second probe, with 1,500 bytes, found much less: 68 µs of
CPU after 512 KiB writes, 65 after 16 KiB and 66 after 4 KiB. We zeroed in 16 KiB writes, and now in 64 (see the last section). We left `O_DIRECT`, because
checkpoints and slow copies reread the log, and would then wait for the device.

**Space for a small store.** The reconnection storm with three copies has 903 stores, and took over 40 GB. One of them
had 3 MB of rows, 45 MB of log in 8 MiB segments, and a 32 MB reserve sized by both. Segments of 4 MiB and a reserve
that follows the rows alone left 33 MiB, of which 28 were spare segments from one burst. A store whose checkpoint covers
its whole log now gives spares back, down to one or the size of its rows: 14 MiB. A large store keeps them, because it
may have to drain on a full disk.

**A real full disk.** A benchmark whose disk had really filled was still stuck 100 s after space came back, which no
simulated fault had shown. We filled small ext4 and tmpfs file systems under `bench backlog`, at start-up, under load and
on and off. The store took calls again within a second each time. The stall was a retry storm: calls pile up in the
client while they are refused, and each was retried every 200 ms. After 30 s full at 2,000 swaps a second, the kernel
refused about 100,000 requests a second and ran 8,000 cranks. The fill took 87 s, against 47 s with 50 swaps a second,
and 57 s when the client backed off to 5 s. Clients that do not back off can still do this to a kernel.

## Checkpoints against log syncs

Left to its own sync, a checkpoint reaches the device in one burst, and log syncs
queue behind it. The first remedy was to hand background writes over 512 KiB at a time. From append to durable, in ms, at 2,000
records a second with a 16 MB checkpoint each second (`spikes`, two runs each, idle machine):

| | Median | 99% | 99.9% | Most |
|---|---|---|---|---|
| Paced | 0.14, 0.20 | 0.88, 1.27 | 1.41, 2.14 | 1.87, 3.95 |
| One burst | 0.15, 0.17 | 3.23, 3.52 | 4.64, 5.39 | 6.97, 8.94 |

That paced by bytes, and a disk's queue is made of requests. In a young store 512 KiB is one long write. In an old one
the free pages are scattered, and it is 128 writes. `pacing.c` times a 6 KB write and sync beside each kind of work. Two
runs on a busy machine, in ms; the first used an earlier form of the program, with more variants:

| Background work | It took | Log sync, median | 99% |
|---|---|---|---|
| None | | 0.29, 0.14 | 1.5, 0.26 |
| 2,500 scattered pages, 128 started at a time | 83, 30 | 1.68, 0.48 | 12.7, 1.70 |
| The same, 128 synced at a time | 54, 34 | 1.60, 0.40 | 3.9, 2.59 |
| The same, 32 synced at a time | 97, 48 | 0.86, 0.47 | 2.4, 1.00 |
| **The same, 16 waited for at a time** | 70, 44 | 0.72, 0.24 | 2.1, 0.50 |
| 32 MiB of zeros, 512 KiB started at a time | 36, 21 | 0.81, 0.32 | 4.7, 0.99 |
| The same, 128 KiB waited for at a time | 80, 33 | 0.54, 0.18 | 2.5, 0.42 |

So a write now counts as at least 16 KiB, and the writer waits for each 256 KiB. Small pieces would be too slow on a disk
with a long round trip, so they double for each cut that is waiting. On an idle Zen 3, at 12,700 swaps a second, a
kernel's sync thread was then sampled for 55 s, and never waited 4 ms. In a second run it waited 6 ms four times.

**The rest was not the disk.** Some log syncs still took 3 to 6 ms near each checkpoint, and its final sync was the
suspect. So every operation of the checkpoint threads was timed, on the idle machine, in three runs of 22 s at about
15,000 swaps a second. Nine in ten of each kind took under 0.85 ms. Of 280 log syncs over 2.5 ms, 214 came while no
checkpoint was touching the disk at all, and 3 to 6 ms is a time slice. That points to a sync that is woken on the core
where a checkpoint is netting. Unless it is behind, a checkpoint now yields its core about every 0.2 ms. Three
runs each, in turn, of 18 s at 13,000 swaps a second (`370323c`):

| | Log syncs over 2.5 ms | Swaps' 99.9%, ms |
|---|---|---|
| Without yielding | 47, 161, 108 | 57, 103, 90 |
| Yielding | 40, 36, 25 | 80, 43, 48 |

That removes most of the slow syncs. The waits overlap, and are too long for a few syncs of 5 ms to explain.

Two leads came to nothing:

- **Real-time priority makes stalls of its own.** It was used to shut out a busy machine's noise, and `spikes` then
  showed log syncs of 20 to 200 ms while the checkpoint's writes flowed past them. In four sampled runs at ordinary
  priority there was no such stall. The likely cause is a starved kernel worker; that was not proved.
- **Hints to Linux's scheduler.** On a machine with more threads than cores, a 100 µs slice for the sync thread cut its
  syncs over 1.5 ms from 835 to 310, and from 183 to 96. Swaps waited no less, there or on the idle machine.

## Netting

Netting took a third of the checkpoint thread, in a hash table of every key in the log. Most rows are born and die
within milliseconds, so keys were made to leave the table as they die. Timed alone that cost 43 ns a change, and a
smarter table gave 35, which looked not worth having.

Timing it alone was the mistake. In a running kernel netting was still half of the thread. The whole 32 MB was read into
fresh memory first, so every comparison of keys missed the processor's cache (`memcmp` alone was 2% of all samples), and
every page faulted. So the log was read 128 KiB at a time, and only live rows were kept, in an array for each table that
was compacted when half of it was waste. On 32 MB of real swaps, with the copying included, that took 27 ms against 41.
The checkpoint thread went from 11.5% of the kernels' samples to about 8%, in runs that also differed in load.

The kernel knows which rows an epoch changed, and could hand them over ready netted. That was not built: it would move
the encoding onto the one thread that limits everything, and followers would still have to net.

## Reads on the kernel's thread

Looking for keys that do not exist yet was thought to need a filter. But those keys are not random. Idempotency keys,
statement lines and settlements are each appended to a map, and their leaf is always the same one. They were dear
because a table remembered one leaf, and all maps share a table, so each lookup went down from the root again. A table
now remembers eight, and the place in each. A leaf that is reached in key order is not cached at all, so a backlog no
longer flushes the cache. The store's reads are about 3% of a sender that drains a backlog, system calls and checksums
included, which leaves nothing worth reading ahead for.

Random keys still cost. With random idempotency keys and settlement IDs, in stores of 470 MB, a checkpoint took about
400 ms, against 130 with ordered keys in smaller stores. The checkpoint thread was 14% of the kernels' samples, and reads
about 6%. Filters and sorted runs would help that case, and neither has been built.

## Halving the store's CPU

The aim was half the checkpoint thread's CPU and half the reader's. Checkpoints came close, and reads did not.

`alternatives/storage/replay` plays one kernel's records and reads to two versions of the store in turn, on one thread.
On a shared Zen 5 whose speed varied twofold, a version against itself agreed within 2%. The traces are a kernel of
`bench settle` (23 checkpoints, 11 million changes, 2 million gets) and the sender of `bench backlog --calls 4000000
--peers 300`. Seconds of CPU, at `495d660` and after; about 3% of the gain on checkpoints is from a faster parser of records:

| | Checkpoints | Reads | Appends and syncs |
|---|---|---|---|
| `settle`, two runs | 2.16 to 1.31, 2.02 to 1.29 | 0.56 to 0.48, 0.57 to 0.48 | 0.90 to 0.84, twice |
| `backlog`, filling | 5.59 to 3.61 | 0.19 to 0.18 | 0.89 to 0.74 |
| `backlog`, draining | 4.27 to 2.43 | 1.90 to 1.75 | 2.38 to 2.35 |

In real kernels, one profile each, `settle`'s checkpoint thread went from 20% of the kernel thread's samples to 9% (an
earlier profile of the old code had 13%), and its peak from 150 MiB to 135. In two drains each it went from 15% to 10%,
and the reader from 8.4 and 8.9% to 8.4 and 7.8%. The backlog's peak went from 204 MiB to 186.

Log syncs beside checkpoints are no slower (`syncs`, three runs): the 99th percentile was 739, 485 and 580 µs before, and
752, 441 and 517 after. The 99.9th was 1,839, 672 and 1,144, and then 2,616, 600 and 695. Three drains with the new code
had a bystanders' p99 of 29, 37 and 287 ms, where the old had 10 and 12, while other work shared the disk. That did not
recur: run together, old and new gave 13.9 and 14.7, and two more of the new gave 11 and 14.

**Checkpoints.** Gains are shares of the thread's time on `settle`, unless a backlog is named.

| Option | Outcome |
|---|---|
| Netting newest first with a hash entry for each key; sorting by words of the key; XXH3 from `twox-hash`, which finds AVX2 at run time | 21%. No dead value is copied, but a key's entry, row and bytes were still three misses in a row |
| The same, fetching 64 changes' entries ahead | 24% |
| **An entry for 64 neighbouring keys, each a bit** | 32 to 37%. A row that is born and dies leaves nothing, so compaction went |
| Fetching those entries ahead | Nothing: it cost what it saved |
| Trying the last entry before hashing | 3%, and under 2% on a backlog. Not kept |
| **Keeping the memory while another cut is coming** | 16% of a fill and 8% of a drain. Nothing on `settle` as replayed, which runs faster than the allocator purges |
| **Fetching sorted rows 32 at a time** | 6%, but 5 to 8% worse on a backlog, whose rows are in order already. A plain cursor for the edits then gained 1.5% on both |
| **Zeroing in 64 KiB writes** | Not timed apart for checkpoints; 5% of the syncs' CPU. A lone sync of 600 bytes took 169, 180 and 214 µs, against 171, 182 and 211 |

What is left is about a third netting, a third the tree (half of that in Linux), a sixth zeroing, and sorting and
rereading. Segments cannot be reused without zeroing: zeros are what tell a torn tail from damage.

Netting backwards leans harder on `Create`. A delete is dropped at the creation before it, so a record that created a
key that was present would bring the earlier value back.

**Reads.** The guess was that a drain's reads were dear for going down from the root and for zeroing buffers. Counting
showed 9.8 million gets, 270,000 descents, 230,000 leaves read and 1 GB of outbox chunks. About 45% of the time is in
`pread`, finding and copying cold pages, and most of the rest is one miss after another, with no hot spot.

| Option | Outcome |
|---|---|
| **Fetching a cached block's lines at once before searching it** | 20% of `settle`'s reads and 5% of a drain's |
| **Dropping a cached leaf once a run has read to its end** | 2% of a drain's, and the cache no longer fills with such leaves |
| **Reading into buffers that are not zeroed, comparing keys' ends by words, the faster XXH3** | Not timed apart; a few percent together at most |
| Starting from the last leaf's parent | 2% of a drain's, nothing on `settle`. Not kept |
| Trying the next row before the leaf's bounds | 4% of a drain's, and 2% worse on `settle`. Not kept |
| A leaf's bounds stored inside its finger | Nothing |
| Reading neighbouring leaves in one call | Not built. A peer's run is two to four leaves, and 63% of next leaves adjoin, so we put it at 3% |
| Reading ahead on another thread | Not built. Waking it would cost about as much as reading a leaf |

A drain's reads would fall much further only if a resolution read one row, not two.
