# A store ten times its memory, with random keys

The tree was [chosen](storage.md) with everything cached and IDs in time order. With random IDs each settlement proves
two keys absent, by two reads, and dirties a page for each. `vatkeep-lab bench aged` shows it: at 2.5 million
settlements, 0.3.0 wrote 14,371 bytes a swap, and once its store left the page cache it fell from 16,000 swaps a second
to 2,438.

## The choices

| Design | Outcome |
|---|---|
| The tree, with a fingerprint of each key beside its leaf's pointer | Built. It cures the reads, and not the writes. Kept as the bottom layer. |
| fjall 3.1, fed by bulk ingestion, filters and indexes pinned | Built, and lost; see below |
| **The tree, under sorted runs for scattered changes only** | Built, and chosen |
| Sorted runs for everything | Not built. Most tables are queues, whose rows would pass through runs as tombstones. On a backlog fjall had cost 16 times the tree. |
| Runs for each 32 MiB range of keys | Not built. Merges would be short, but a checkpoint's share of each range falls under a page at about 25 GB. |
| Levels that are each a tree, merged range by range | Not built. We put it at 18 writes of each row, against 5 for tiers. |

`alternatives/aged` runs the three that were built, with no kernel. A swap is two absent keys and three rows, 380 bytes in
all. Cold means a cache of a twentieth of the store, and nothing in the page cache. These are single runs on a shared
32-core EPYC whose load was several times its cores, so trust the bytes before the times. Our CPU includes the log's.

| A swap, at a million | The tree | fjall | Tree and runs |
|---|---|---|---|
| Bytes written, over the second half | 6,523 | 3,229 | 871 |
| CPU, µs, the same | 31.8 | 30.4 | 11.3 |
| Cold: bytes read from the disk | 10,181 | 3,689 | 879 |
| Cold: gets, µs | 42.3 | 44.8 | 5.9 |
| Cold: CPU, µs | 122.8 | 34.1 | 15.2 |
| On disk, MiB | 511 | 386 | 407 |

At three million, fjall wrote 3,774 bytes and read 8,141 cold, and the runs wrote 997 and read 373.

fjall is well kept, and halves the tree's writes. But it opens its own files, so the simulator cannot cut its
power, and it has no read that gives up rather than wait, which the kernel's thread needs. It also brings threads and a
cache for each of 600 kernels. Its cold reads here include its compactions', and we tuned it no further than pinning.

## How changes are routed

No table is named. A checkpoint walks the tree's upper blocks, and calls the changes under a child scattered if they weigh
less than a quarter of a page. If a table has 1,024 pages' worth of those, they become a run. Everything else goes into
the tree as before, unless a run's filter says that it may hold the key. So a small store, a backlog and a statement
never meet a run, and a store of format 1 is already the bottom layer: its migration is only to rewrite the leaves that lack
fingerprints.

A merge moves 8 MiB of keys at a time, and each step is a version like any checkpoint. There is no second kind of
recovery, no second thread, and no need for twice the space.

Wrong guesses:

- That counting neighbouring runs of one generation would show merges falling behind. Merges under way split them into
  groups of six, so it showed nothing while a test gathered 237 runs. Each generation is now counted whole.
- That a key's probes of a dozen filters would overlap in the processor. The search for each run's piece mispredicts, so
  they came one after another, and took 4.8% of the kernel's thread, beside 1.6% to find them. Gathering the buckets
  first left 2.5% for both, in a profile with about as many runs.
- That `RWF_NOWAIT` could be relied on. tmpfs refuses it, so every page there looked cold and went through another thread.
  `mincore` now answers where it is refused.

## The log was written twice

With runs in place an escrow still wrote 6,433 bytes a swap, and only 1,400 of them were checkpoints. The log was 2,400,
and each segment was zeroed again before reuse, because zeros are what tell a torn tail from damage.

| Cure | |
|---|---|
| Compress the records | Not built. It adds work before every sync. |
| `fallocate` with `ZERO_RANGE` | Not built. It leaves unwritten extents, so each sync would change metadata. |
| **End each sector with its segment's serial** | 3,634 bytes a swap. A sector of an earlier segment reads as zeros, so the rule for torn tails is unchanged. |

The stamp checks itself. If any wrong stamp had meant "left over", garbage over the last confirmed record would have
passed for a tear.

## Memory

A cache that may take gigabytes must not take them for nothing. Blocks start on trial in 16 MiB, and are kept only if
they are asked for again after leaving. Pages that a checkpoint frees are dropped at once: under copy-on-write, dead
blocks would otherwise fill any cache. Filters live in the same cache. If a table's would take over a quarter of it, the
oldest runs fall back on their fingerprints, since a filter that is read again for each key costs 64 KB a time.

## Space held by a reader

Freed pages waited in one queue behind the oldest version that was still read, so a refill held back every page freed
while it lasted. A version now holds only the pages that it uses. The test rewrites a store 37 times under a snapshot,
and the disk stays under twice its size.

## End to end

`vatkeep-lab bench aged --settlements N --seconds S`, one run each, on 32-core EPYC virtual machines with ext4. The shared machine was building too, at several times its cores.

| | 0.3.0 | Runs | Runs | Runs |
|---|---|---|---|---|
| Machine | idle | idle | shared | shared |
| Millions; seconds | 2.5; 5 | 3; 8 | 2.5; 5 | 9; 8 |
| The escrow's store, MiB | 1,205 | 1,130 | 960 | 3,090 |
| Swaps a second: fresh | 15,981 | 14,432 | 13,444 | 14,841 |
| While growing, by quarter | 12,096 to 12,542 | 12,838 to 13,766 | 11,421 to 15,396 | 9,579 to 14,585 |
| Cold, just restarted | 2,438 | 14,034 | 16,368 | 13,157 |
| `aged_throughput_ratio` | stopped | 1.00 | 0.98 | 0.87 |
| p99 at 2,000 a second, fresh and aged, ms | 7.0; stopped | 6.9; 6.5 | 95; 13 | 18; 22 |
| `written_bytes_per_swap` | 14,371 | 3,266 | 3,190 | 3,293 |
| `longest_gap_ms` | | 26 | 153 | 93 |
| p99 during the backup, and the pruning, ms | | 11; 61 | 131; 303 | 19; 118 |

0.3.0 has no memory budget, so only the page cache was taken from it. In the 9 million's slow quarters all the kernels'
syncs were slow, with others' work on the disk. A pruning at full speed raised the p99 ninefold; see below.

A fresh store is no faster, and with the new examples it is slower. In turn on an idle machine, 0.3.0 held 15,981, 17,550
and 14,123 swaps a second, and the new program 11,253, 10,287 and 14,695; its first run then grew at only 8,759 and 7,207,
and was stopped. The later run above did not repeat that. To find whose cost that was, three networks ran side by side. CPU of the kernel's thread, in µs a swap:

| | Escrow | Ledger |
|---|---|---|
| 0.3.0 | 68 | 33 |
| The new program, with 0.3.0's vats | 66 | 37 |
| The new program and vats | 76 | 49 |

So most of it is the work that the examples have gained. The store's reads are about 8% of a young escrow's thread, and
14% at 8 million, with 19 runs.

## Exporting, pruning and backing up beside settlements

We looked for the cause of the ninefold p99 in the store: tombstones, merges, cold leaves. Counters said otherwise. A page
of 1,000 outcomes missed only three blocks, but was one crank of about 10 ms, and so was a `prune` of 500. The benchmark
sends them back to back, and a settlement needs its escrow three times. A page that had missed a row also counted as a long
crank that did not commit, so the next ran aside, at two changes of thread for each row.

| Option | |
|---|---|
| Delay the caller after a long crank | Makes the stalls rarer and no shorter, so the p99 keeps one. Not built. |
| Gather a page over several cranks | A suspended call is stored, and a read must store nothing. Not built. |
| **A hundred rows a call** | Nearly the same rows a second. A ledger's `statement` keeps its released default. |

A backup wrote in small pieces, but one after another, so it took all that the disk had. It now waits twice as long as
each piece took, while the log is in use. That triples its time for a p99 of 8.5 ms in place of 11.

`vatkeep-lab bench aged --settlements N --seconds S`. The idle runs are of `3cd9801`. The shared ones are of `bc74d6d` with
the shorter pages, and ran at the same time as each other, beside compilers and drills that made every sync slow.

| | Idle, three runs | Shared | Shared |
|---|---|---|---|
| Millions; seconds | 3; 8 | 20; 15 | 32; 15 |
| The escrow's store, MiB | 1,001 to 1,012 | 6,686 | 10,616 |
| Swaps a second: fresh | 13,793, 16,889, 14,924 | 13,016 | 14,194 |
| While growing, by quarter | 13,540 to 15,440 | 12,467, 12,571, 11,162, 10,898 | 12,322, 12,071, 10,078, 10,743 |
| Aged | 14,346, 12,591, 12,810 | 10,960 | 8,060 |
| `aged_throughput_ratio` | 1.04, **0.75**, 0.86 | 0.84 | **0.57** |
| p99 at 2,000 a second, aged, ms | 6.8, 7.8, 6.5 | 62 | 75 |
| `aged_p99_ratio` | 0.94, 1.19, 0.98 | 1.17 | 1.47 |
| `written_bytes_per_swap` | 2,642 to 2,678 | 3,360 | 3,386 |
| `aged_rss_mib` | 107 to 117 | 200 | 260 |
| p99 during the backup, ms | 8.4 to 8.5 | 74 | failed |
| During the export, and the pruning | 13 to 16; 15, 23, 16 | 62; 65 | |
| `backup_s` | 27 to 30 | 446 | 823 |
| `longest_gap_ms` | 9 to 10 | 67 | |
| `blocking_reads` | 0 | 0 | |

**The run of 32 million failed:** a good settlement timed out after 60 s and was refunded, during the 19 minutes of backup,
export, pruning and expiry. Its pruning took 246 s, at under half the rate of the other's, so the stall was probably there.
It was later [reproduced and cured](stalls.md); this is what we thought at the time. The kernels' logs were not kept. The first suspect is a merge
of the expired keys' tombstones, which comes before checkpoints once it is in arrears. [It was cold reads, one by one](stalls.md).

Bytes written and stored for each swap are level. The rate is not shown to be: it fell by an eighth while each large
store grew, and we cannot say how much of the 0.57 was the machine's other work. A store of 100 million did not fit.

In turn with the idle runs, 0.3.0's fresh store held 16,261, 17,082 and 16,012 swaps a second, with a p99 of 5.7 to 6.1 ms
against 6.6 to 7.3. So a fresh store is still 8% slower at the median.

## Checked on running kernels

- **A store of 0.3.0** with 700,000 settlements took 25,827 more while it was migrated, through 100 kills at random moments.
  Its leaves took 11 s, and the upgraded vats 229 s to read their old records. Every total, sampled status and audit was right.
- **A refill** at 10,000 swaps a second took 7 s, and the leader's store went from 266 to 449 MiB, against 465 at the other follower.
- **Flipped bits** in an idle follower were found after 34 s, and it was sound again 2 s later.
