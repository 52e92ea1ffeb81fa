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

Not yet tried: reading and packing rows on several threads, installing a sorted chunk without netting it, and a refill's window of more than 2 MiB, which allows only 70 MB a second over 30 ms.

## A wrong guess

The wait for the last entries at a clean stop was first a guard in the function that starts the loop. That function came to return before the loop ran, and a restore after `stop` lacked the last call.
The guard is now a field of the loop, after the kernel.
