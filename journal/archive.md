# Continuous backup

## The problem

A backup was one whole file on the leader's machine. Losing every copy lost all the work since the last one, and a backup of a busy store took 8 hours a terabyte, so it could not be frequent.
The aim was at most 2 s lost, at 5% of CPU, with no way for the archive to stop payments. The options below were weighed by reasoning; only the chosen ones were built.

## Who may write

| Option | Verdict |
|---|---|
| One sequence, with a lease or a manifest that is swapped | A restore drill with the same settings would take the lease from the real kernel. `object_store` has no swap for a directory. |
| Names from the log's index and term | A single copy's term is always 1, and a restore or a rolled-back disk uses the same indexes for other entries. |
| **A stream for each tenure** | Nothing is shared, so nothing can be spoiled. The reader must tell which history is wanted, and asks when they differ. |

Each piece of the log names every object that it needs. So the last piece is all that a new leader reads, and pruning is a union of a few lists.

## Whether a new tenure may build on an old stream

Comparing the last entries is not enough: two different logs can both end in the same short record at the same index. A running digest would have to travel with each refill, in a protocol
that 0.5 also speaks. So each boot's first record adds a row with its index and a random number, which goes wherever the store does. A file backup deletes those rows, since its restore renumbers the log.
A restore from the archive keeps the numbers, so after a disaster the kernel is protected again at once.

A store forgot at each start the entries that its checkpoint covered, and a follower dropped them at each checkpoint. A crash or a failover within a second of one would have left a gap, and cost a whole upload.
Holding back checkpoints would put the archive on the payments' path. So followers keep 128 MiB, and an opening finds again what is in segments that have not been reused.

## The rows

One pinned checkpoint is simplest, but a slow archive would then double `rows`, and each restart would begin the pass again. Each chunk is instead read from the latest checkpoint, and a restore applies a
record only to the ranges that were read before it. A piece counts only chunks from no later than itself, or a store that was restored from it would go on with rows from a future that it never had.

A pass on a timer would upload a quiet, aged store again and again. One begins when the log since the last is four times the rows.

## Cost

`bench archive --copies 3 --per-s 2000 --seconds 3 --rounds 1`, to a directory, once, on an overloaded machine and with the kernel built at `opt-level = 1`: the worst lag was 1.02 s, and the archive's threads
took 4.2% of the leader's CPU. A fully optimised kernel makes that share larger. It leaves no room for compression, which was not tried. Netting each second's records before sealing them would shrink them, but
netting costs more than sealing is likely to.

`age` and `object_store` add over a hundred crates, with every optional feature off that can be. `Cargo.lock` holds `idna_adapter` at 1.0.0, which leaves out ICU. They turn on TLS 1.2 in `rustls`, so the client
library now names 1.3, as the kernel did.

## Moving a whole store

Backups, restores and refills waited for the disk after each 256 KiB. An idle kernel's backup, and any store that is being filled, now keep 4 MiB in flight. That gain was not measured by itself.
The one run since had a 25 MB store, with about three runnable threads to each core, so fixed costs and other work weigh heavily. It missed the aim of half the disk's speed everywhere:

| MB a second | Disk | Backup | Refill | Rows to the archive | Restore of a long log | Restore of fresh rows | Restore of a file |
|---|---|---|---|---|---|---|---|
| | 666 | 79 | 34 | 42 | 53 | 26 | 16 |

One thread did all the work of each. These were then tried on an escrow's store whose backup is 72 MB, unencrypted, five times each. The machine was as overloaded, so only CPU times are given.

| Change | Before | After |
|---|---|---|
| Rows that arrive sorted go straight into the tree's packers, with no netting, and no rewriting of the tree's edge for each chunk | A restore took 253 ms of user time | 108 ms |
| A restore reads and checks on one thread, and stores on another | 195 ms of system time | 219 ms. Reading the file is a fifth of the CPU, and now overlaps. |
| An idle store's rows are read in ranges of about 1 MiB, four at a time, for backups, refills and the archive | A backup took 244 ms of CPU, on one thread | 317 ms, on five |
| An idle kernel's refill has 8 MiB in flight | At most 70 MB a second over 30 ms, by arithmetic | 280 |
| An object is encoded straight into the cipher | Two buffers of its size, one of which grew | One. Not measured. |

The ranges come from the blocks above the leaves, of the tree and of each run, so finding one reads no rows. Under traffic one thread still reads, at its old pace.
The archive takes a new snapshot for each four ranges, since one that it kept while its store stalled would pin pages.

## The whole benchmark

One run on a quiet machine of 32 cores, with three copies and a million settlements, at 4341d555. That is **before** the changes in the last table, so the earlier miss was the overloaded machine's.
Those changes matter only for a faster disk or a longer link, and have not been timed on either.

| MB a second | Disk | Backup | Refill | Rows to the archive | Restore of a long log | Restore of fresh rows | Restore of a file |
|---|---|---|---|---|---|---|---|
| | 338 | 587 | 284 | 459 | 453 | 326 | 327 |

The probe of the disk writes everything before it syncs, so it understates the disk, and the aim with it. Against 587, the refill is just under half.

The worst lag was 1.07 s. At 5,000 swaps a second the leader's CPU for each went from 258.6 to 266.5 µs, or 3.1%. The p99 went from 12.04 to 13.45 ms, which misses the 5%, though 10 s of each
cannot tell that from noise. The run took 134 s, so the default is now half as many settlements.

## Whether a running kernel waits for a second pass

A start confirms nothing until the archive could restore it. A running kernel can lose its base too: when an outage outlasts the kept log, or an object goes. It then sends all its rows and goes on
confirming, and a store that is lost before the pass ends takes all that work with it. That is N22. Two tests show it, with 0.5 s for each request of rows.

The promise of 2 s holds "provided that the archive took each request within 1 s", "from the end of the first pass". An outage breaks that proviso, though a reader may well take it to start afresh
when the archive is back. A lost object does not break it, so there the promise is broken by its own words.

| Option | Gains | Costs |
|---|---|---|
| Wait as a start does ([patch](alternatives/await-every-pass.patch), six lines) | With it, both tests restore everything | The archive's return stops payments for a whole pass, at a time that no one chose. By arithmetic, 100 GB take 3.6 minutes at the 459 MB a second above, and 13 minutes at 1 Gbit/s. One deleted object does the same. |
| Wait only after a lost object | The case that breaks the words, once the loss is found | The same stop. The minute or hour before the loss is found stays open. |
| Send first the log, then the rows | Nothing. The log is already sent throughout, but restores nothing without a base. | |
| After an outage, send only the rows that changed in the gap; after a loss, only what that object held | A shorter pass | A new kind of base, and a record of changed keys that outlives the log. Work is still confirmed unprotected, or not at all, while it runs. Not built. |
| Go on, with an alarm (chosen) | No fault of the archive stops a running kernel | The loss stays |

No option restores work from before the pass's end without the rows, so the choice is only whether to confirm meanwhile. Waiting turns one fault, of the archive, into a certain outage. Going on loses work only
if every copy is lost too, in that same stretch. The row was first left among the open losses, as a trade. But waiting does not cure it: a store that is lost during the wait still takes all that was confirmed in the outage, or everything after a lost object.
The tests pass with the patch only because they lose the store once it confirms again. So it is [a limit](no-cure.md), and only its extent is a choice. The patch was tried only on those two tests, and not in a kernel.

## A wrong guess

The wait for the last entries at a clean stop was first a guard in the function that starts the loop. That function came to return before the loop ran, and a restore after `stop` lacked the last call.
The guard is now a field of the loop, after the kernel.
