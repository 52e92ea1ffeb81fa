# One sync for a single copy's group

**Problem.** Since [a log that had lost its end was believed](bugs/log-that-lost-its-end.md), a single copy synced the log and then a count in `state`.
That doubled each group's time, five times over in a settlement.

A count in the same sync proves nothing, since power loss may keep the count and lose the group. A second copy of the group does: if it is whole, the
group can be put back, whether or not it was confirmed. The question was where to keep it.

**Options.** A probe in C wrote 4 KB groups to files that were already allocated, on a 32-core virtual machine with nothing else to do. These are the medians' ranges over six runs, in µs.

| | One writer | Twelve on one disk | CPU a group, with twelve |
|---|---|---|---|
| No second record (0.4.0) | 119 to 177 | 441 to 530 | 52 to 58 |
| A count, synced afterwards (0.5.0) | 269 to 347 | 922 to 1,046 | 106 to 118 |
| A copy in `state`, begun by `sync_file_range`, and both synced in turn | 179 to 257 | 744 to 909 | 86 to 98 |
| A copy in `state`, synced by another thread | 194 to 229 | 712 to 872 | 138 to 160 |
| **A copy at the head of the log's own file** | 133 to 186 | 531 to 663 | 58 to 67 |

The first guess was a copy in `state`, since two files are exactly as strong as before. But each `fdatasync` is a flush of the device, and those queue:
on a shared disk it won back a third to a half of the loss, where the same file wins back four fifths.

**What one file could lose, and what stops it.**

| After power loss, the segment's file is | Noticed by |
|---|---|
| Damaged at its end, or cut short | The echo, which mends the last group, or counts the earlier ones |
| Missing, empty, or without its label | The count, which a segment's first group still syncs |
| Zeroed from its slots into its last group, once a checkpoint covers its first | The checkpoint's cursor, which has no frame before it. The trial missed this, and the first check [part of it](bugs/zeros-over-the-echoes.md). |
| Damaged in the newest slot and, separately, over the last group | Nothing. Before, damage to the count and to the last group did the same. |
| Whole, but as it was earlier | Nothing here. That is a disk that went back in time, which peers fence. |

**Changes from the trial.** An echo is used only where the log's own frame is bad, so it can never replace a whole one. It is written after the group, so a full disk
leaves nothing to put back. A byte after the label says that a segment is in use, since its frames no longer share the label's sector. Slots scale with
the options and the label records their size, so the simulator's small segments have them.

**Cost.** Groups of up to 64 KiB are written twice, and a segment has 132 KiB less room. The store has format 3.

**What it gains by itself.** c35b27d9 against fd73afce, three runs each in turn, on the same idle machine.

| | Two syncs | One |
|---|---|---|
| A lone swap, ms | 5.0, 4.9, 5.3 | 3.7, 3.6, 3.2 |
| Over the bare probe | 3.25, 3.35, 3.15 | 2.37, 2.37, 2.41 |
| `main.toml`: p50, ms | 15.0, 15.9, 16.4 | 11.6, 11.4, 10.7 |
| Its p99, ms | 77, 594, 292 | 373, 190, 159 |
| Its `kernel_cpu_s` | 169, 167, 167 | 179, 180, 175 |

The median falls by a quarter, and the smaller groups cost 6% more CPU. The p99 does not move outside its noise, because the busiest kernel's thread is 97 to 99% busy either way.
