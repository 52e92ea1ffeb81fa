# Rebuilding settlement in stages

## The problem

In 0.5.0 a swap took 9 cranks, and recovering a lost disk took about 80 commands. The protocol to reach is in [lab/recovery-model](../lab/recovery-model/README.md).
It is built in stages, each of which migrates the stores of 0.5.0.

## What is built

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
[a probe](alternatives/numbered-holds.patch), on commit 7109e7cb, that can only commit. It is not in the product, since it lacks all that the first stage below lists.

## The stages that remain

1. **A hold is a number.** The object does five things that must be done another way.

   | The object | In its place |
   |---|---|
   | Breaks when its ledger is restored | The number comes with the ledger's history, and the ledger keeps the last number of each. Numbers are used again after a restore, and a mandate's reference can come back to life. |
   | Is the right to end one hold | A mandate ends only the holds that it made. |
   | Outlives a revoked mandate | A revoked mandate refuses all else at once, and its reference breaks with its last hold. |
   | Remembers a release | A bit for each released hold |
   | Takes a call before the reserve is answered, for `cancel` and `doubt` | The escrow names the hold by its own epoch, number and leg, as rule 2 has it. |

   A ledger of 0.5 returns objects, and stored doubts have them, so the escrow must take both until those are gone. Give the new messages a list of tries from the start.
2. **One message carries many tries.** A try becomes a row, and not a suspended call. Each ledger has a queue, sent at the end of a commit group. Batching settlements that have the
   same ledgers would be simpler, but would help only a benchmark with two. Three things lean on the call today: the 429 from a full link, a reserve's expiry, and `vat cancel`.
3. **The book has commits.** `connect` then replaces step 4 of the manual. Once `adjust` is gone so are the marks, and a swap has two rows under random keys, where it has four.
4. **The directory and named grants.** Add the directory's own loss to the model first. Parties then have names that every escrow shares. So a key can have a digest, and refunds need
   not be kept under the name that one escrow gave a ledger.
5. **Reports and sealed terms,** so that an escrow is rebuilt from its ledgers. `resolve`, `reconciled`, `reopen` and `recall` go.
6. **Dated IDs are forgotten.** A key begins as its ID does, so those of version 7 UUIDs are already in order of date.
7. **Payer, payee and reference text in both lines, and files of payments.**
