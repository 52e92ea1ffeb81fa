# What a lone swap costs

## The problem

`main.toml` has 50 escrows and 50 ledgers at each kernel, so hardly any swap has company. With [batched tries](batched-tries.md) such a swap took 275,000 fuel and logged 87 rows.
The aim was 100,000 and half the rows. It was missed by far.

## Where it goes

From `perf` on `bench settle --window 1`, with an optimised kernel on a loaded machine. All guest code, with its calls to the host, was 22% of the kernels' threads. Linux was 20%, and the kernel's own code the rest.

| Crank | Times | Fuel, with thin LTO | Share of the guests' time | Writes |
|---|---|---|---|---|
| `settle` | 1 | 88,000 | 19% | The root, the try, its ID, the call and a timer |
| Deciding | 1 | 70,000 | 30%, with the next | The root, the try, the call and a timer |
| Closing | 1 | 42,000 | | The root, the try and its outcome |
| A reserve | 2 | About 21,000 | 39%, with the next | The root, the account, the position, the hold, the payer's key, and an alarm with its timer |
| An end | 2 | About 21,000 | | The root, the account, the position, the end and a line |

With their deletes, those are about 45 rows by counting. The other 42 are the kernel's, for four calls and the client's. No function had 3% of the guests' time.

## What each change gains

| Change | A lone swap's fuel | One among 50 |
|---|---|---|
| Before, with the ledger's controls | 277,079 | 136,694 |
| A row laid out by hand, a flight with no manifest, links read once, and an end that keeps its hold's bytes | 237,020 | 132,150 |

They were built together, and one change to the ledger's controls came between the two builds. Look-ups fell from 386 to 376, and no row went. By crank, for one of 50 and with thin LTO:

| Crank | Before | After | By |
|---|---|---|---|
| Deciding | 16,500 | 13,200 | The row, which spares it the terms |
| Closing | 14,700 | 10,400 | The same |
| Sending | 31,400 | 21,700 | Sealing in `settle` |
| `settle` | 45,100 | 57,100 | The same, and the longer row |

Moving the seal saves nothing. It shortens the crank that others wait behind, which is also the one by which the kernel judges how much backlog to admit.
A file's items no longer have a promise each, and a page of a book has 100 legs for 250. Neither was timed.

## Wrong guesses

- That the vats were most of the loss in `main.toml`. With no guest code at all, a lone swap would be only a fifth cheaper.
- That postcard was dear. The row that is read by hand takes about as long as the derived one did; the gain is all in what is no longer read.

## Not built

| Idea | Why not |
|---|---|
| Set a hold's alarm only after a second, from a sleeping call | It saves 8 rows for a swap by itself. But holds that overlap share an alarm already, and by estimate most do at a ledger that is busy enough to matter. |
| No timer while the ends are awaited | It is what lets one ledger's confirmation give an outcome while another is cut off. |
| Numbers for ledgers | A name is a few bytes, and a number needs one more look-up for each leg. |
| An index of each ledger's tries, for books | Two more rows a swap. The index has a row for each ledger in each 1,024 tries instead. |
