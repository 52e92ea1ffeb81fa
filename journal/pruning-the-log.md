# Pruning a party's log, and unused modules

## The problem

With dated IDs and every `prune` running, a user's test found 927 bytes left for each queued payment at its bank's kernel, and 388 at the directory's.
A party's log of acts was made for an operator's few changes and never pruned, but traffic had come to pass through it. Reading every writer found these:

| What grew | Where | Now |
|---|---|---|
| Two or more notes for each queued payment | The ledger's log, its notes, the directory | Dropped as the bank prunes the payment, once that is paid or past its deadline |
| `Await` and `EndAwait` for each dated one | The ledger's log, the directory | Struck together |
| The awaited ID of a refused one, which has no try to go with | The ledger | The bank releases it. Only the count of rows showed this one. |
| Every item of every file | The escrow's log, the directory | Struck once the file is pruned |
| Settlements that the directory witnessed, and deals' ends | The same | Struck once their tries are pruned |
| A hook's memos; the floor of each past balance | The ledger's log, the directory | Struck once expired; all but the latest |
| The mark of a credit with four legs or more | The bank | Pruned with its line |
| Every module ever deployed | The store, `cache/` | Deleted |

## Options for the log

| Option | Why not, or why |
|---|---|
| A snapshot of the operator's state, and a new log after it | Each role would need a second form of all its acts. A restored store replays only the acts after its own, and a snapshot has no "after". |
| An expiry on each page, which the directory applies | Pages mix lasting and passing acts, and an order may wait for a year. The directory's clock would decide what is lost. |
| A second log for what passes | Its order against the first matters: a file's tellers are revoked in the first. Two receipts for one answer. |
| **Strike single acts, keep their numbers, and seal their range anew** | Chosen. Epochs, claims and a restored store's place all go by those numbers, and stay as they were. |

Acts are filed by a sweep at `prune`, not as they are written. So a payment costs no more, and late acts, fetched acts and those of 0.7 are covered by the same code.
Asking the role about each act by itself was the first design, and is unsafe: an `Await` that outlived its `EndAwait` would let a forgotten ID pay again. So acts have subjects, which go in order,
and the directory's pages are rewritten from the first stale one.

A store that lacks a struck file or witnessed settlement could lose it in silence, so each rewritten page says how far those reach, and such a store asks for a newer backup.
Notes need no such refusal: an old backup that still has an order as queued finds its line, or finds it past its deadline.

The user's test now finds 28 bytes and 0. `vatkeep-lab bench pay --upkeep` on five kernels exported 99.9% and pruned 99.2% of its rows as they came.

## Requests

The test kit's count of rows, over six rounds of four dated requests each (paid, declined, expired, and to no one), with every `prune` running:

| Rows gained | Payer's bank | Payee's bank | Hub | Directory |
|---|---|---|---|---|
| Before | 300 | 300 | 72 | 72 |
| Now | 0 | 0 | At most its windows' 42 | At most the windows' 6 |

The same count finds nothing left of dated payrolls or of payments with details, at any party. Its witnesses are the other ledgers and the directory.

| Option | Why not, or why |
|---|---|
| The ledger reads a date in `request~BANK~UUID` | A request that was open in the upgrade would become `too_old`, since no bank of 0.7 has told the ledger to await it |
| A new form of ID that begins with the date | Programs build `request~BANK~ID` themselves, and a request would have two IDs across an upgrade |
| The date is the request's expiry | A repeat may give a later one |
| **Each bank keeps a floor of its own, in its log** | Chosen. The bank is what stops a second account from paying a request, so it needs one anyway. It then tells its ledger to drop the key. |

A request lapses once it is pruned, and the ledger has forgotten IDs as late as its expiry and its last note. All its notes go together, or a restore could find it open and miss its end.
The escrow forgets such an ID as it does a dated one, since the payer's ledger judges it.

## Modules

A count of uses for each module would cost every suspended call a write. A search after each upgrade, termination and start costs nothing otherwise. It leaves a module whose last open call ends later until the next of those.
An interpreter outlasts its last program by one search. At first it did not, and twenty rounds of terminating and deploying a TypeScript vat put it in the log twenty times.
A shared cache is left to its limit of 90 days, since another kernel may run the module, and would compile it again at its next start.

## What still grows

- Each part of a return, whose ID has no date: a key at its payer's ledger and one at the escrow, and a note for each refunded part that another follows.
- Requests, payrolls and cancelled IDs that are undated, and any notes from before 0.8.
- Seven rows at a hub and a page at the directory for each closed window, and each shift of a position.
- A witness's fact of each deal within one kernel, without its terms.
- 40 bytes or so for each deleted module.
