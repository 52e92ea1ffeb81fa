# Escrows and ledgers that recover by themselves

## The problem

Recovering one disk in a network of twelve took about 80 commands and five judgments, and every other bank's statement. It could also give a wrong answer: a ledger
that had forgotten an escrow reopened without it, and [paid its IDs again](bugs/forgotten-escrow-paid-again.md). The rules to build were in
[lab/recovery-model](../lab/recovery-model/README.md), which assumed a directory that never forgets, and whole books.

## What the model said

| Change | Result |
|---|---|
| A party fetches only the tries after its last, and the ends of its open ones | Safe, if the start of that gap is stored until the counterparty has answered. Otherwise a backup taken in mid-recovery loses payments. It made the rule that ignores old tries needless: a million walks without that found nothing. |
| A ledger waits for every escrow, not only those that may debit it | Safe. A mandate may have allowed debits before it was narrowed. |
| A ledger that opens without an absentee takes debits only from the escrow that waits for it | Safe, and no reserve need name its other ledgers. The first draft also let the ledger confirm an old refund, and one settlement was both committed and refunded. So an escrow sends no end of a try until all its ledgers have reported. |
| A restored directory asks the parties that it knows | Not enough. It must follow their ties, take their word for others' epochs, and also call any party that calls it. Each has a failing run without it. The last was found only by the whole search, after 50,000 walks of other scenarios had passed. |
| [Each party logs its counterparties' epochs](alternatives/epochs-in-logs.patch), so the directory keeps none, and need not close | **Wrong guess.** It failed 12 of 20 sampled scenarios. Two restored parties that have not met each settle with the other's replaced process. |

## Options in the code

Only the chosen ones were built.

| Question | Chosen | Turned down |
|---|---|---|
| Who has met whom | A connection is an entry in each side's sealed log, sent in pages. Ties reach the directory in the clear only in a roll call. | A row and a call for each of a million pairs. Ties between kernels: a ledger would have to take a book from any vat there. |
| Operators' acts | The same log. Opening 5,000 accounts is one entry of a few bytes. | Replay by the operator alone: a revocation would then depend on someone's memory. A log in the clear: the directory could give itself a mandate. |
| An epoch | A jump in the escrow's try numbers, with 47 random bits | A field in each batch. The kernel already orders incarnations, and a link takes no batch until it has been resynced. The time as the epoch: two restores can share it, and clocks go back. |
| Where a book begins | The ledger's last try, found by halving when it is needed | A mark in each batch, and a write for it |
| Finding one ledger's tries | A scan of each span of 1,024 tries in which it has one | An exact index, which is two more rows for each swap. A scan of all, which was slow for a quiet ledger of a busy hub. |
| Who leads | The escrow, in one call for each ledger, which starts again after any failure | A ledger that pulls: its pages would cross the escrow's batches. |
| Waking after a restore | The kernel wakes one object of each vat | A call that sleeps for ever, which would keep old code through every upgrade |
| A party that no directory vouches for | Closed until its operator's word | Opening once every known counterparty has answered: that is the old wrong answer. A new address that the directory does not know may also be a lost party of 0.5. |
| No backup | A recovery key that the operator keeps | The key at the directory, which could then read and forge |
| A rebuilt deal's `when` | A repeat gives it, within a day | Dropping the deal, which frees a buyer's money behind a seller's back |
| `"decided"` with a `when` | Answered at the first confirmation | At the decision: holds do not show that the `when` was fulfilled, so a restored escrow could refund it. |

## Meeting in bulk

25,000 pairs, by `connect_all` of 25 ledgers, on three processes that were built with little optimisation, on a loaded machine. One run each, so trust only the counts.
A million pairs have not been run with a directory.

| Escrows, ledgers, calls at once | Directory's cranks | Cranks at the ledgers' kernel | Its CPU |
|---|---|---|---|
| 100, 250, 32, with no directory | 0 | 50,000 | 5.1 s |
| 100, 250, 32 | 25,574 | 124,160 | 14.5 s |
| 1,000, 25, 500, of which 17,275 pairs were made | 4,996 | 55,050 | 4.7 s |

A ledger has one page in flight, so its joins share calls only when many come together. Waiting 25 ms between pages took the test kit's 625 pairs from 317 calls to 107.
The last run met backpressure, which `connect_all` listed as 7,725 failures. It now tries those again.

## What the tests found

- A watch ends when its reference is let go, so no party noticed that a directory had been emptied.
- A failed upload to the directory counted as a wait, and a ledger that was reviewed just then closed for good.
- A `connect` that failed after the ledger had recorded it left that ledger waiting, at its next restore, for an escrow that did not know it.
- A try that was judged after its other ledger had been called gone never finished.
- Random runs: an escrow and a payer both lost a refund that the payee still had. The payer was closed when it was asked to confirm it, so the key stayed free and a repeat
  committed. A book now uses up such keys without confirming the refund, and the escrow keeps asking: one that gave up forgot it before the next loss.
- Random runs: a directory that had missed a restore kept only the party's last epoch, and then refused an older backup of the same history.
- Nothing told a ledger that the escrow of a funded deal had been retired, since a batch carries no reference. It now asks for one to watch, at a connection's first deal.
- A review: a book's tries all went to the position of the connection's present mandate. The log now has the last try before each change of mandate.
- A storm on real processes: a second restore listed one refunded ID three times, once for each try that its payer had kept.
