# What a payment costs the ledger

## The problem

The [checks on money](money.md) left a swap dearer than in 0.3.0, and a backlog of payments drains at the pace of the
ledger's thread. This is about the modules' part in both.

## What a payment asks for

| Crank | Calls to the host | Rows |
|---|---|---|
| `reserve` | 11 | Reads its caller, an absent mark and the account. Writes the mark, the account, the hold, a new `Hold` and the root. |
| `commit` | 13 | Reads the root, the hold and the account. Writes the account, the mark, an entry and the root, and deletes the hold. |

That took 11 µs of the thread, on a Zen 5 guest where a miss that goes to memory costs 150 to 200 ns with its page walk.

| | Was, µs | Floor, µs | What sets the floor |
|---|---|---|---|
| The module's code | 2.2 | 1.0 | Copying about 700 bytes in and out, two entries and a reset |
| Calls to the host that find their row warm | 0.9 | 0.6 | 24 calls of 25 ns |
| The account, one of 10,000 | 0.6 | 0.3 | Two misses in a row, where it has four |
| Showing that the mark is absent | 1.1 | 0.3 | One miss in the cache's index and one in a filter |
| Applying, logging and evicting the rows | 2.0 | 0.8 | A miss to add and a miss to drop each of the mark and the entry |
| The rest: entries, the export and the answer | 4.2 | | The kernel's, whatever the vat does |

The first column is from a profile, and the floors are estimates. So the vat's part could fall from 6.8 µs to about 3, and
only a third of that fall is in the module.

## Measuring

On the shared machine two runs of one build differed by 10% or more, even side by side. So each figure is the samples of
the kernel's thread under `perf`, divided by those in parts that no module affects: decoding entries and requests, and
sending answers. That repeats within 2 to 4%. Cranks alone are from `cargo bench -p vatkeep-settlement -- 2`, with the
variants sharing a core.

| One kernel build, and these modules | `bench settle --accounts 100000` | `bench backlog --load payments` |
|---|---|---|
| 0.3.0's | 6.98 | |
| Before | 7.63 | 11.78 |
| **With the first two changes below** | **7.23** | **10.73** |
| And with only every eighth entry and outcome written, as a bound | 7.11 | 10.26 |
| Or with no second write of the mark, as a bound | 7.27 | 10.48 |

## What changed

The first two were built together. Their shares are from the profiles of the payments, before and after.

| Change | Gain by itself |
|---|---|
| The roots' numbers are `packed`, and a feed keeps its newest branch among them | Reading and writing the root fell from 5.4% of the thread to 3.7%. A `receipt`, which does nothing else, takes 630 ns for 735. |
| A UUID is kept as 16 bytes and is its own key, and rows name an escrow by a number | The other 7%. An entry has 47 bytes for about 90, and so needs no allocation, which had been a miss of 1.4%. A hold no longer keeps its mark's key, and nothing is hashed. |
| Long heads are written without branches, and a byte string's is inlined | 1.5% of a swap's cranks |
| Text is checked by whole words | Under 1% of them |
| A mandate's sums are apart from its terms; tellers are `compact` | A commit through a mandate takes 1.93 µs for 2.12, and a reserve the same as before. A leg no longer rewrites up to 200 ranges of accounts twice. |

A page of 1,000 entries must now spell its UUIDs out. That first took its fuel from 3.7 million to 5.8. With eight digits
at a time, and each escrow's name looked up once, it is 4.2, and the page is a fifth quicker than it was.

The escrow's `settlements` looked up a row of progress for each record. A long listing runs aside, and on a machine short of
cores each look-up there waits for two time slices: 503 records took over 6 s. It now reads each such row once, for 32 records.

End to end both targets were missed, on five cores of a machine at a load of 28 to 125. With the kernel's and the store's
changes of the same time, fourteen runs of `bench settle` in turn gave a median of 0.92 of 0.3.0's swaps a second, where the aim
was 1. Single pairs ran from 0.77 to 1.28. Six backlogs of payments, of 1.5 million entries, drained in a median of 10.8 s
against 13.3 before: 19% less, where the aim was 25.

## What did not help

| Change | |
|---|---|
| Numbers read inline, by one load and a shift | Within 1% of the cranks, for a module 2% larger |
| `simd128` | Nothing |
| Smaller `Map` fields, and no checks on what the sandbox delivers | 1% of the cranks together with the check of text, for more unsafe code |
| The kernel fetches an index's bucket beside its control byte, and both ahead of eviction | 1% of the thread or less. The stalls are page walks, which a prefetch waits for too. |

| Not built | Why |
|---|---|
| Eight entries to a row | The bound is 4% and 2%. Reading the row back and copying it would take about half, and a quiet ledger would log more. |
| A mark that is written once | The bound is 2% and nothing. Finding a leg's entry would need a scan. |
| No look-up while an escrow vouches that it was never restored | The kernel looks a key up to write it, so nothing is saved without blind writes. And a caller that repeats a reserve would be believed. |
| No alarm raised and cleared for a lone hold | The kernel raises it with no crank, so one that is left set goes off falsely. |

With no marks at all, in one run beside each other, payments drained in 5.3 s against 7.2, and a core settled 18% more
swaps. That is where the headroom was, and it is in the store and the cache, not in the module.

## Wrong guesses

- **That the modules had slowed `bench pair`.** On one kernel build it gave 357 and 352 thousand calls a second with
  today's, and 349 and 358 with 0.3.0's. 0.3.0's kernel gave 401 and 402.
- **That the second write of a mark was dear.** Its row is still warm.
- **That the sender was nearly the limit.** Its thread had under half the ledger's samples.
