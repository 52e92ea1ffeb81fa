# Rebuilding settlement in stages

## The problem

In 0.5.0 a swap took 9 cranks, and recovering a lost disk took about 80 commands. The protocol to reach is in [lab/recovery-model](../lab/recovery-model/README.md).
It is built in stages, each of which migrates the stores of 0.5.0.

## The first stages

| Stage | Rules |
|---|---|
| [The paying account's ledger owns the ID](payer-owns-the-id.md) | 1, 3 and 4, and 5 for refunds; amendments 12 and 14 |
| An escrow settles only with ledgers that it has connected | |
| `connect` gives a closed ledger its refunds | The first part of a book |
| No receipts | |
| Codes for refunds and refusals | |

The code differs from the model in two ways, and the model has not been extended to either. It asks every payer for a refund, where the model asks one. And it takes a payer's hold as that
word, where the model waits until the refund is stored. The second is sound only while every release uses up the key, and a review found ways to withdraw a hold and then count it.

## What each step gains

Settlements for each second of the kernels' CPU, from `bench settle --seconds 3 --accounts 10000` on the kernels of 0.5.0. The modules took turns, on a machine with a load of 50 to 140 on
32 cores. So the figures say nothing of an idle machine, and a difference of a tenth is noise.

| Modules | Three runs | Median, over the row above |
|---|---|---|
| 0.5.0 | 2,960, 2,362, 2,511 | |
| With keys | 2,842, 2,616, 2,502 | 1.04 |
| And no receipts | 2,781, 2,813, 2,955 | 1.08 |
| And a hold that is a number | 3,783, 3,564, 3,811 | 1.34 |

The guess was that receipts, two of nine cranks, cost more than the hold objects, which cost none. It was wrong. The last row is
[a probe](alternatives/numbered-holds.patch), on commit 7109e7cb, that can only commit.

## The later stages

[Batched tries](batched-tries.md) has the payment path, and [recovery](recovery.md) the directory, books and reports. With them a refund waits until each payer's ledger has stored it, as in the model.

## The main workload gained nothing

With the sockets off its thread and the earlier vats, a 6 s `main.toml` had a p99 of 21 ms in its one quiet run. With these vats the whole file has
[188 ms or more](figures-0.5.0.md#drafts-of-060). One guess was a first checkpoint, after a setup that logs 40 MB. A timeline refutes that: every one of the 20 seconds had
a p99 of 39 to 425 ms. That leaves the escrow's cranks, which cost 1.6 times as much for a lone swap, at a kernel that was nearly full.
