# The ledger keeps a message in shared rows

## The problem

A leg cost its ledger eleven map operations, and left two rows for five days. A lean trial that kept no promises took a fifth of the time. Pruning cost more than settling, and grew with the square of its slice.

## The design

- **A batch** is up to 128 tries of one message. Their shares are one row, written once as the escrow packed them. Their ends are a second row, which grows.
- **A run** is the lines of one message's commits. It has its own copy of what a line shows, about 45 bytes.
- **A tip,** for each connection, lists its open batches. So the usual path has no search.
- **Accounts and keys** are read with one call each, changed in memory, and written once.
- **Apart,** in the rows of 0.7, are deals, shares over 4 KiB, reserves that come late or fewer than three at a time, and all that a book puts back. Only `records.rs` and `lines.rs` know where a try is, so screening, offers, limits and recovery did not change.

## Options

| Option | Why not |
|---|---|
| Lines point into their batch, with no copy | A statement would read cold batches at random, and neither could be pruned without the other. |
| Find a batch by a search of its map | A search reads every run of the store, and may wait for the disk. It remains for a connection with over 64 open batches. |
| Rewrite a batch's ends in place | A full disk takes only a crank that removes a row. So the key has the count of ends, and each end moves the row. |
| Spill a slow try out of its batch | It keeps at most 30 KiB, and pruning passes over it. |
| Drop dated keys by range | An undated UUID can begin like a dated one, and lie among them. Keys go with their batch, through one read for all. |
| A flag in the connection's row, to spare a lone reserve the tip | Built, and taken out: open calls of 0.6 could not read that row. |

## What each gains

For one leg, by `cargo bench -p vatkeep-settlement -- ledger`, with 100 in a message, memos, busy accounts and 8% of debits declined. Fuel and counts are exact. Times on the crowded machine varied twofold, so they are left out.

| | Rows logged | Bytes logged | Fuel to settle | To export | To prune |
|---|---|---|---|---|---|
| 0.7.0 | 6.16 | 525 | 21,100 | 19,300 | 15,500 |
| Batches, runs, and staged accounts and keys | 2.38 | 281 | 18,900 | 20,400 | 5,100 |
| And shares read by hand, and pages that are not read back | 2.38 | 280 | 17,500 | 7,400 | 4,800 |
| The last, with every try apart | 6.17 | 526 | 23,300 | 7,600 | 12,200 |

| Legs in a message | 1 | 2 | 3 | 8 |
|---|---|---|---|---|
| Rows logged: 0.7.0; now | 20.1; 20.1 | 13.3; 12.9 | 11.0; 9.5 | 8.0; 5.0 |
| Fuel | 53,000; 55,700 | 37,000; 40,200 | 31,500; 35,900 | 24,800; 24,600 |

A lone leg takes 5% more fuel than in 0.7.0, of which 3% came before this change. Three runs side by side could not tell their times apart.

## Wrong guesses

- **That the rows were the vat's cost.** Batches took off only a tenth of its fuel: the gain is in the kernel, which logs, caches and merges under half as many rows. Reading shares by hand then saved 7% of the fuel, and about half of the module's time in two noisy profiles.
- **That exporting cost its strings.** A record with type parameters had no proof that it reads back, so every page was encoded, decoded and encoded again. Removing that exception in the SDK saved two thirds.
- **That upkeep's CPU was its work.** Pages and prunes passed the fuel at which a crank is run again on another thread, which then spun: 18% of all samples. They now declare their items.

## What is left

Two of the 2.4 rows are accounts and keys, and the kernel's part of those is now most of a leg. A busy ledger does not yet ask its escrows for fuller messages.
