# Claiming and forgetting IDs

**Problem.** Once a batch is one row, what is left for each settlement is its keys: an ID at the escrow, a key at each payer's ledger, an idempotency key, and its accounts.
A trial had put a map's entry at about 6 µs, all told, and an index in memory at a small part of that. The aim was 1.5 µs for a claim, and pruning that costs little beside it.

**Outcome.** Claims stay in ordinary maps, with four new methods. Removing a range costs a quarter of what it did. **A claim costs what it did, and misses the aim:** 1.4 to 1.9 µs if dated, and 2.7 to 3.1 if random.

Figures are from `vatkeep-lab bench claims`: the whole process's CPU time for each entry, with the vat's own code, syncs, checkpoints and merges, in calls of 512.
The machine was shared. The same program took twice as long at its busiest, so each pair below ran at the same time, and small gains are given as samples of `perf`.

## A collection of its own, or maps

The first measurement, of plain maps under batched calls, was 1.9 µs dated and 2.7 random, and not 6. That decided it.

| Design | For | Against | |
|---|---|---|---|
| A table of its own, with an arena for each epoch in place of cached rows | By the profile, about 0.45 µs a claim: the cache's insert, eviction and index | Old IDs must be copied, and both looked in until then. Old code that writes the map would make a claim look absent. The store's share stays. | Not built |
| That arena as a layer under the maps' cache, for new rows only | The same gain, and no migration | Scans, lent shards, audits and the death of an owner must each see it. At most 2 µs of a swap's 50 or so. | Not built. It is the next step. |
| An index of hashes beside rows of batches | The trial's design, in memory | It must be stored, merged, refilled and restored, which is what runs and filters already are | Not built |
| **Maps, with calls for many entries** | No migration, and one path to trust | Each entry is still a row of the log and of the cache | Built |

Memory for absent keys is as [before](absent-keys.md): two bytes a key, up to a third of the block cache, and past that a read on another thread. Nothing near two billion IDs was run.

## Removing a range

| Design | |
|---|---|
| A floor, under which the store drops rows as it merges | It would cost nothing, but the kernel's count of rows would drift, references in the range would leak, and no key there could be used again |
| Tombstones of ranges in the runs | Every reader and merge must heed them, for perhaps 0.2 µs a key |
| **The kernel lists the keys, and logs one change. The checkpoint lists them again, as deletes.** | Built. Counts are exact, and runs, filters and merges are unchanged. It is still linear, so a call has a bound. |

Until its epoch is checkpointed, the kernel hides the stored rows of a range. Two ranges are never joined: the older would then outlast a row that was made in it again and evicted, which would look absent.
A restore clips each range to the rows that were read before it. While a copy may run 0.7, the keys are logged one by one.

## What each change gains

| Change | Before | After |
|---|---|---|
| A range as one change, with no row read into the cache | 2.7, 4.2, 6.3 µs | 0.58, 0.94, 1.4 |
| `get_many` fetches its rows into the processor's cache together: a random balance among a million | 4.1, 5.4, 7.4 | 3.6, 5.0, 6.2 |
| It also fetches the zones' filters, and long keys hash as words: a random claim | 3.1, 4.1, 5.1 | 3.1, 4.1, 4.8. No gain that shows. Flat out, surveys fall behind, so many keys have no zone. |
| A walk no longer loses the gap at a map's start: pruning by `iter` and `remove`, which passed every recent tombstone in each crank | 73 to 90 | 5.4 |
| A checkpoint seeks the runs once for a long stretch of new keys, in place of probing each | 1,988 samples, 3.3% | None seen |
| The net does not sort lone deletes twice | 505 samples | 137 |
| New rows wait unsorted by map and epoch, not in 64 shared bins; a range that ends before them leaves them so | A tenth of the time to open accounts was in that B-tree | Not measured alone |
| A crank remembers the gaps that its own removals left, so its seeks are not quadratic | | Not measured |

Two were tried and dropped, since no gain showed: fetching ahead the budget's bit of each row, and asking where a map's stored keys end after every 4,096 absent ones, for keys that ascend only roughly.

## In `bench settle`

With batch rows, the tables, their hash maps and the store's reads were 17% of the kernels' samples, and checkpoints 9%. No function had over 1.6%.
The escrow and the ledger remove their keys one by one, since each must spare some, so ranges do not help them yet.
