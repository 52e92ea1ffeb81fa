# Proving a random key absent

Each swap proves two keys absent at its escrow, and one at each ledger. A get probed one filter in each run, and then descended the tree to a
leaf's fingerprints. The store's reads were 10% of a young escrow's thread, 16% at 12 million settlements, and 19% at 24 million.

## The floor

One read of a filter too large for the processor's cache. On this virtual machine, where a miss of the TLB walks two sets of page tables, that
is 200 to 450 ns. `alternatives/absent` times it beside a get, with other memory touched in between, as a kernel would.

The old get was five such misses in a row: the cache's control bytes, its entry, the block's header, its bytes, and the runs' buckets.

## The choices

| Design | Outcome |
|---|---|
| Prefetch: all the runs' buckets, and each child by the addresses at which it was last seen | Built: `alternatives/prefetched-descent.patch`. A third less in the benchmark, but only 10.3% to 9.5% of a kernel's thread. What was left was instructions, spread thinly. Dropped. |
| A stored filter for each stretch that a merge writes into the tree | Not built. A young store has none, the runs are still probed, and each later write to the stretch must be diverted or must spoil it. |
| One filter for a table, built at boot from wider fingerprints | Not built. It changes the format, and halves the fan-out. |
| **Zones: a filter in memory for each range, of the tree and the runs together** | Built, and chosen |

A zone is read from the rows, so nothing is stored, and a restart loses them all. Searches that find nothing pay for the reading, a page each.
That one rule chooses the maps that get zones, warms a restarted store, and replaces a filter that has filled: its errors are searches too.

| ns a get; the floor in brackets | 1 million swaps | 2 | 4 | 8 |
|---|---|---|---|---|
| `4ad28eb` | 1,182 (190) | 1,411 (341) | 1,596 (378) | 2,154 (434) |
| Zones | 359 (203) | 402 (251) | 593 (334) | 661 (377) |

Background work in the same runs was 2.44 and 2.45 µs a swap. The machine was shared, so compare each figure with its floor. In a kernel, half of a get's
samples are now at the one load of the bucket.

| The store's share of the kernel's thread, appends included | Before | Zones |
|---|---|---|
| `bench settle` | 10% | 6.9% |
| The ledger in `bench backlog --load payments --calls 1500000` | 10.2% | 8.3%, of a thread that other changes had shortened |
| `bench aged`'s escrow at 1 million; at 12; at 17; at 24 | 10%; 16%; not taken; 19% | 4.6%; 6.1%; 6.7%; 6.8% |

The first two ran on tmpfs, where asking whether a page is cached takes a mapping and its removal. Most of what is left in them is that, and rows that are found.

Side by side on the same cores, in three spans of 15 s, a store of 24 million did 0.93, 0.87 and 0.96 of the rate of one under a million.

## The checkpoint thread

It takes about a tenth of what the kernel's thread does, and netting the log is the largest part, at a sixth to a quarter.

| Change | Gain |
|---|---|
| A merge keeps its cursors in order; a filter's bits are made as whole words, from one pass of hashes; routing searches outward from the first key | About 8% of background work in `alternatives/absent`, together. Alone, each is less than the noise. |
| Copying sorted rows into their order, so that later passes do not miss | None: the copy cost what it saved. Dropped. |

## `bench pair`

The store is not why it is slower than in 0.3.0. It is 0.6% of the caller's thread and 0.9% of the callee's, nearly all in waking the thread that syncs.
Framing and checksums are on that other thread.
