# What a checkpoint waits for

A run of `bench aged` at 32 million [timed a settlement out](aged.md) on a swamped disk, and left no logs.

## Finding it

The same run on a disk of its own did not stall once: `vatkeep_stalled`, read each second, was never 1, and the longest gap was 35 ms.
So we swamped the disk ourselves, with 48 threads of direct 4 MiB writes, from the start of the backup. A sync then took about 200 ms.
At only 4 million settlements, `4ad28eb` stalled for 20 s and then for 31, and 60 s in all out of 150. In 17 of 20 looks at
`/proc`, its checkpoint thread was in a `pread` of one page.

A checkpoint read each leaf that it changed, and each parent, one after another. A merge asked the operating system to read ahead,
but the benchmark drops the page cache ten times a second, as a machine short of memory would. Once a read takes longer than
that, what was read ahead for one run is gone while the merge waits for another, and each leaf is a trip to the disk again.

Wrong guess: that merges in arrears were the cause. They can hold a checkpoint up, but the expired keys' tombstones go into the
tree, and that merge is never in arrears. The hub that was silent for 70 s is not reproduced; its store had not been dropped from the cache.

## The changes

`tests/store/stalls.rs` counts trips, to read or to sync, on a disk that forgets what was read ahead after one more trip. A count needs no
slow disk and no limit on time. Each row is one change, and one test.

| Before the kernel hears of a checkpoint | Trips before | After | Change |
|---|---|---|---|
| 1,000 scattered changes | 1,191 | 13 | A draft reads the blocks that it will rewrite a level at a time, 256 at once, and holds them |
| The longest round, while runs are merged | 1,125 | 135 | So do a merge's cursors, and the routing of changes. Without the routing it was 271. |
| Two epochs end during a merge into the tree | 248 | 30 | A step ends at the next leaf. It also ends after 24 MiB, where sparse changes could rewrite 256. |
| Merges far behind, after a small checkpoint | 270 | 8 | They are owed six times what the last checkpoint put in runs, and no more |
| A lagging copy lets go of 500 segments | 1,004 | 5, then 19 | The news goes first, and a checkpoint waits for 13 segments at most |
| (A scan that missed, with its vat waiting) | 13 | 6 or fewer | Its leaves are fetched 16 at once |

Shrinking the file now goes 256 MiB at a time too. That has no test, and was not seen to matter.

On the swamped disk, in two runs at 4 million:

| | `4ad28eb` | After |
|---|---|---|
| Stalled for a checkpoint, s | 60 | 0; 0 |
| `longest_gap_ms` | 28,712 | 1,537; 3,072 |
| Refused, of about 300,000 and 240,000 offered while it was swamped | 142,796 | 241,191; 209,198 |

## What is left

- **More is refused than before.** With syncs of 200 ms, the outboxes to the ledgers are judged overloaded and kept to 100 ms of work. A round
  trip is then over a second, so they never grow again, and the escrow does about 130 swaps a second until the disk recovers. It was not
  waiting for reads. That happened in three runs of three, and in none of three with the earlier kernel, which piled up 10,000 entries instead.
  We guess that its stalls kept the delay from looking steady.
- A checkpoint that finds the runs' filters cold reads them one by one. They are at most a quarter of the cache, and gets keep them warm.
- Each version writes the whole list of free pages, and a run's whole list of pieces. Both grow with the store, though far more slowly.

## At 32 million

`vatkeep-lab bench aged --settlements 32000000 --seconds 15`, one run each, with a disk and five to seven cores of its own. The machine's other
cores were busy with compilers, and more so as each run went on, which slows ours too. The second has [zones](absent-keys.md), and cheaper example vats.

| | `4ad28eb` | After |
|---|---|---|
| Swaps a second: fresh | 35,363 | 25,025 |
| While growing, by quarter | 27,207, 24,256, 21,162, 19,607 | 21,115, 17,331, 17,484, 16,506 |
| Just restarted; aged | 14,875; 15,235 | 13,038; 15,074 |
| `aged_throughput_ratio` | **0.43** | **0.60** |
| `aged_p99_ratio` | **3.4** | 1.18 |
| `written_bytes_per_swap` | 2,804 | 2,875 |
| `longest_gap_ms` | 35 | 29 |
| p99 during the backup, the export and the pruning, ms | 8; 14; 52 | 9; 61; 63 |
| `aged_rss_mib` | 264 | 349 |

Both ratios divide by a figure taken half an hour earlier on a quieter machine. A fresh store that ran beside the second at 24 million held
only 16,600 to 18,300. So the 0.60 is mostly the machine, we think, but **0.8 is not shown** at this size. At 4 million it was 0.92 and 1.02, against 0.60 before.
For its first seconds after a restart the store has no zones, and took 17% of the kernel's thread. We do not know why the export's p99 rose.
