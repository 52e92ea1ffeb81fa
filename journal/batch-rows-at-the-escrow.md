# The batch is the escrow's unit of work

## The problem

A saturated swap took 61 µs of its escrow's thread, and the profile was flat. Each swap had a crank, a promise with a row, a try's row that was written three times and read
twice, and an outcome's row. A trial with one row of terms and one of ends for a batch took 4 to 8 µs. It had no timeouts of a try's own, no recovery and no pruning, and
one cut ledger held up its whole batch.

## Options

| Question | Chosen | Turned down |
|---|---|---|
| How many paths | One. Rounds, flights and rules are as they were, and only admission and storage know of batches. An entry of ends has all that a try's row can have, but for a deal's. | The trial's flat loops, with a spill to the old code for anything unusual. It was not built. A slow answer is unusual, so under overload every try would have become dear at once, and declines, witnesses and restores would have had two implementations. |
| Finding a try's batch | A word of start bits for each 128 numbers, and no batch across two such blocks. Every look-up is by key. | A seek for the batch's last number: a scan sorts all of a map's recent keys. Numbers aligned to the batch's size: small batches would thin out the bits of open tries and the index of books. |
| A lone settlement | Its own row and its own call, as before. So are up to three, since a batch takes four look-ups. | A batch of one. It would write three rows for one, and a deal's call must be the one that waits for its `when`. |
| Repeats and deals in a batch of calls | They go to the ordinary method. After a deal so do all the rest, since no reserve may overtake another. | Answering repeats in the batch. That would copy `known.rs`. |
| Refusing one call of a batch for a dead link | The kernel says whether an expiring call would be refused, and sends nothing. | An empty message to each ledger every 60 ms, as before. Throwing, so that the calls run singly: one dead ledger would then slow all the others' settlements. |
| Notes and memos | A row each, which goes once the last has been sent | In the row of ends, which every landing writes again |
| A try that stays open | It is spilled when the first of its batch is pruned | Spilling by age: a long cut would pay for a row for each try, and gain nothing |

Calls from vats are not joined, so a hub's payments still come one by one. The guess that such a call will have company stays for them, and so does `lone.rs`.

## What each change gains

Counts do not depend on the machine. This is the escrow's own fuel for a swap between two ledgers, by how many come together.

| Together | 1 | 4 | 16 | 100 | To show an outcome | To prune it |
|---|---|---|---|---|---|---|
| Before | 157,000 | 123,000 | 103,000 | 98,000 | 26,600 | 40,100 |
| Batches | 160,000 | 97,000 | 67,000 | 57,000 | 25,600 | 9,800 |
| And pages that are not read back | The same | | | | 13,300 | The same |

So a lone swap takes 2% more, and upkeep still adds two fifths to the escrow's fuel, where a tenth was the aim.

Of 50 that come together, the escrow's kernel logs 4.1 rows and 635 bytes for each, against 13.9 and 1,076. It takes 0.08 cranks against 1.08.

Times are from `bench settle` with 100,000 accounts, on a machine with a load of 35 to 45. Like runs differed by up to a factor of two, so trust only the cranks.

| Change, by itself | Before | After |
|---|---|---|
| Joined calls and shared rows, on 3 kernels. The ledger was as before; the kernel had other changes. | 1.15 cranks a swap; 8,600 swaps for a core's second | 0.09; 15,000 to 19,000 |
| On 12 kernels with memos: a batch that does not fill its messages waits for its group's end, a flight may have 1,000 legs, and its answers gather | 1.06 and 1.23 cranks; 6,200 and 5,000 | 0.54 and 0.48; 5,600 and 6,900 |

The three parts of the second row were built together. In a profile after the first row, the escrow's module was a tenth of the kernels' time, or 5 to 6 µs: a seventh of that
sealing, and no other function over 7%. The kernel's own work for its IDs and its calls is not in that.

Later, with the ledger's batch rows and the kernel's changes too, three runs side by side at a load of 60 gave these swaps for a core's second, twice: 6,800 and 5,600 before
all of it, 16,700 and 14,300 after, and 11,000 and 9,800 with `--upkeep`. So export and pruning still cost a third of what a core can do.

## Wrong guesses

- That a batch which is sent at once is cheapest. With eleven ledgers, batches of a few dozen made 22 messages each, and a crank for each answer. That was no fewer cranks than with no batches.
- That the first batch on a dead link could simply wait. Two tests showed that a short timeout is promised a 429 there.
- That showing an outcome was dear for its look-up. The SDK read each page back in full, since it proved nothing of a record with type parameters, or of an untagged enum.
- That pages and prunes need not declare their items. They then ran aside, where each question costs a change of threads.

## What it gives up

- A flight of 16 items or more, over ledgers that do not share all its tries, lets answers gather for half as long as the first took, up to 10 ms. A settlement may wait for that twice.
- A look-up of one old settlement reads its batch's rows: four look-ups and about 10 KB, for two and 100 bytes.
- A settlement that waits for company is no longer refused for an outbox that is full but not late. It waits, and those after it are refused.
