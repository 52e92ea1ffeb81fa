# Three syncs in place of five

A swap visits a kernel five times, and each visit ends in a sync: the escrow takes it, the ledgers reserve, the escrow
decides, the ledgers commit, and the escrow answers. Two protocols leave out two of those visits. In both, nothing
leaves before it is durable, and a ledger that is cut off freezes nobody else's money. The first is shipped. The second is
[an alternative](alternatives/matched-instructions.patch), which also adds itself to the benchmark.

| | Syncs | Cranks | When the client hears | What it gives up |
|---|---|---|---|---|
| `settle` | 5 | 9 | Every leg is applied | |
| `settle`, answered at the decision | 3 | 11 | The outcome is final | The answer says `applied: false` |
| Matched instructions | 3 | 6 | Its own leg is applied | Each leg needs a client at its own ledger, and the escrow never hears that a leg was applied |

## Answering at the decision

A call's answer is its end, so another call has to see the decision through.

| How | Outcome |
|---|---|
| The client's call just ends | No one would repeat a refused commit, or list a lost leg |
| A public method of the root carries on | Whoever holds the root could forge a settlement's progress |
| A one-way send to a private object | Built first, and wrong. A swamped vat sheds queued calls, its own too, and the settlement would never have closed. |
| **The same, and the client's call waits until the other has begun** | Chosen. One promise settles which of the two goes on. It costs one more crank, usually in the same batch. |

So the early answer costs more CPU than the full wait. The guess had been that it would cost the same.

## Matched instructions

Each ledger reserves its leg and offers it, with all the terms, through a reference that names that ledger. Earlier offers
are answered with one promise that has a deadline, and the last fulfils it. The kernel says when that is too late, so the
promise is the decision, and the escrow runs no timer. A ledger whose offer times out tells the escrow, which only
then records the refund.

| Other ways | Why not |
|---|---|
| The offer carries a `Hold`, and the escrow goes on as in `settle` | It would reuse the in-doubt lists whole, but takes 12 cranks on paper |
| Ledgers confirm to the escrow | Two more entries and cranks, and a restored ledger is put right from the escrow's `outcomes` anyway. That was wrong; see the end. |
| A ledger that declines tells the escrow | It would free the others sooner. But a decline is a throw, which sends nothing. |

Its tests crash each kernel and cut a link at every step, restore either side, and offer other terms and other ledgers' legs.
They all pass. Two cases needed care: a restored escrow must not finish a match whose first ledger has since been
told that it is in doubt, and a restored ledger must not believe that its offer never left.

## Figures

`vatkeep-lab bench protocols --accounts 30000`: three kernels that each run an escrow and a ledger, mandates, random IDs,
every balance checked. The protocols take turns, and each figure is the median of its turns. The machine was a 32-core EPYC
at a load of 55 to 100, whose one disk others were using too, so a sync took several milliseconds. Trust only the ratios,
and those loosely. No idle machine was free.

Each cell is the full wait / at the decision / matched. Times are ms, and CPU is all kernels' µs a swap.

| Copies; turns | Alone, p50 | Alone, p99 | 7,000 a second, p50 | p99 | Worst turn's p99 | CPU |
|---|---|---|---|---|---|---|
| 1; 3 of 4 s | 24 / 16 / 12 | 41 / 31 / 25 | 41 / 20 / 23 | 61 / 43 / 41 | 63 / 109 / 47 | 290 / 350 / 290 |
| 1; the same | 14 / 11 / 10 | 27 / 25 / 26 | 35 / 22 / 23 | 115 / 47 / 43 | 130 / 267 / 51 | 280 / 323 / 294 |
| 3; the same | 18 / 12 / 12 | 32 / 31 / 27 | 63 / 316 / 182 | 257 / 918 / 481 | 377 / 1,130 / 3,112 | 522 / 549 / 403 |
| 3; the same | 13 / 10 / 8 | 33 / 19 / 20 | 37 / 34 / 30 | 79 / 76 / 85 | 109 / 171 / 94 | 597 / 566 / 508 |
| 3; 6 of 2 s | 13 / 9 / 8 | 30 / 25 / 22 | 42 / 24 / 26 | 81 / 46 / 43 | 259 / 212 / 162 | 535 / 570 / 508 |
| 3; the same, stores in memory | 6 / 4 / 4 | 19 / 13 / 11 | 59 / 33 / 28 | 249 / 204 / 120 | 365 / 544 / 155 | 510 / 482 / 415 |

Alone, a swap's CPU is mostly the kernels' waking and waiting: 6.7 to 7.8 ms with one copy and 10 to 17 with three, about the
same at the decision, and 0.65 to 0.75 of that when matched.

Matched instructions had the lower p99 at 7,000 a second in four runs of six, by 33 to 63%. One run was level, and it lost
the one in which all three were far behind. The early answer is about as quick, and needs no change at any ledger.

The wrong guess was CPU. A first trial had 1.5 times the swaps a core; with one copy this has none, since a swap is now two
client requests, each with its key, and every offer's terms are checked. It also adds 7% to the escrow's module and 11% to
the ledger's, and a busy ledger now has calls open, which an upgrade that changes its records must wait out.

## Why matched instructions are not shipped

On those figures they were merged, and an independent reading then found that they can make money with nothing listed. A
ledger offers a debit, and is restored from a backup. Its operator finds no outcome at the escrow, releases the hold and
reopens. The other party's offer then comes within the timeout, and commits. The same follows if the operator releases the
hold by hand, or if the ledger is lost between the decision and its commit. `settle` lists the leg in each case, since it
waits for every ledger to confirm.

Checking each offerer's reference at the last offer would cure only the first, and only once the escrow has heard of the
restore. The whole cure is confirmations and a call that waits for them, which is most of the work that this protocol saves.
That was not built. So the figures above are of a protocol that promises less than `settle`, and a win at p99 with the same
guarantees has not been shown.
