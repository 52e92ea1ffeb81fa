# Refills that resume, and go faster

**Problem.** A new copy filled at 5 MiB a second beside a cold ledger, and a backup at 23 MB. Any restart or election began a refill again. The first of two newcomers got nothing until the second had started.

## Going on where a refill stopped

| Option | Why not |
|---|---|
| Go on only from the very same checkpoint | No other copy has it, so an election would still lose everything. |
| The new sender patches the rows that came earlier, within the receiver's draft | A draft reuses no pages and makes no merges, and the patch can be an hour of log. |
| Fill a second store, and swap it in | A store's files are never renamed. |
| **Mix checkpoints, and replay the log over them** | Chosen. It sends no more than an unbroken refill, which needs that log too. |

The rows are installed as of the oldest checkpoint, and the header notes the newest. Until a checkpoint covers that, no kernel, backup or other copy reads them, and a restarted copy does not join before its log reaches it.
Changes are blind writes, so replaying one twice does no harm, with one exception: a create that a later delete cancels. Those are replayed as puts.
The first tests passed with that step removed, because the receiver checkpointed after each epoch. They now hold its checkpoints back, and fail without it.

The receiver saves its unfinished draft once a second, as a bookmark that the rows' header names. It offers none while the program of 0.7 could still open the store.

A newcomer waited for every listed copy, as any restarted one does. It now goes on once a sole voter answers: no change leaves one voter, so it can have promised nothing.

## Speed

- Rows are compressed with LZ4. For accounts, 321 MiB became 53. Sharing key prefixes by hand was not tried.
- Pieces are read on a thread of their own. They used to take turns with checkpoints, whose rounds can sleep for a second.
- The window follows what the link has lately taken, from 8 pieces to 32.
- The fixed pauses (three times a piece's time, and twice for a backup) gave way to a throttle. It cuts the job's share of the time by a quarter in each 50 ms whose slowest commit took 1.6 times the usual, and otherwise raises it.

`bench refill --accounts 3000000 --per-s 1000`, with 193 MiB of rows, stores in memory, and about 45 runnable threads on 32 cores. Each figure is one run.
Speeds now count the rows as they are stored. They used to count a backup's bytes, which were 1.65 times as many.

| | Before | After |
|---|---|---|
| Refill, MiB a second | 46 | 66; 151 in a quieter minute |
| Its p99, over the calm one | 2.4 | 1.0; 2.4 |
| Over 30 ms | 32 | 86 |
| Backup, MiB a second | 41 | 203; 288 |
| Its p99, over the calm one | 2.1 | 0.8; 1.8 |

The sender takes about 1 s of CPU for those rows, and the receiver under 0.8 s on one thread. So the limit is near 250 MiB a second. Installing whole leaves would lift it.
Only one change was measured by itself: compression with the old pauses gave a backup 47 to 53 MiB a second, so the rest of that gain is the throttle and the threads that it lets read ahead.

On a real disk, at about 30 runnable threads, one run refilled at 81 MiB a second with 1.3 times the p99, and backed up at 195 with 1.2 times. Its restore took 0.45 s, or 430 MiB a second.
So a refill **missed** its target: no run had both 150 MiB a second and at most twice the p99. None had cold rows.

**A gain that was not one.** With the new thread, two expected failures of the simulator passed. It had given each lane a disk of its own. They now share one, and both fail again.

**A mistake.** Showing a backup's progress took one lock within another, in the wrong order, and a test of key rotation hung in 2 of 40 runs.
