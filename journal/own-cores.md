# Accounts in a bank's own core

## The problem

A trial as a bank showed that no real one could join. Its accounts had to be in our ledger, under 64-bit numbers. The nearest thing was one pooled account with a screening hook, and that had four faults:
the core was never told that a payment which it had accepted was refunded; nothing carried an IBAN or a name; with the core paused, a payment committed after 25 s; and it cost 2,450 µs of CPU, against 1,000 for `pay`.

The hard part is not the fields. It is that the payee's core must be told exactly one end of each offer, though either bank or the hub may be restored, a repeat may have other details, and the payer may move to another hub.

## Where the offer goes

| Option | Verdict |
|---|---|
| With the reserve, as a screening hook | A screened share leaves the batch path, has a call of its own, and holds money while a core thinks. |
| The hub offers, waits, and then settles | It saves one trip between the payer's bank and the hub. But the hub would keep every open payment's details, and be a third party to restore and to move. |
| The payee's bank sends its verdict to the hub, which settles | The hub would debit a payer on the payee's word, or need a signature. |
| **The hub only relays letters; the payer's bank then sends an ordinary transfer** | Chosen. The hub's part is three lines and no state. Lists, voids, caps and moves are those of any payment. It has as many trips as a payment by alias. |

Only the last was built, so the others have no figures.

## Where the hash goes

A new field of a settlement would have had to be in the sealed terms, the shares, the lines, the books of a recovery and the bank's copy of the statement, each with a form that 0.7 can read.
The reference is in all of those already. So the settlement's reference is `HASH~DEADLINE~details`, and a payment with details has no other: its remittance text is in the details.
A recovered line then says by itself which offer it paid, and that is what gives a restored bank the old key. The price is that statements show a hash where they would show a reference.

The key of an offer is its ID, its deadline and a hash of the paying account, the amount, the details' hash and the deadline. The first draft had the payer's ledger's name in it. That differs between escrows, so a
payment that was offered through one hub and paid through another would have been released under one key and committed under a second.

## How a payee knows that an offer will never be paid

| Option | Verdict |
|---|---|
| Ask the escrow, after the deadline | One escrow cannot speak for another, whose clock may be behind, nor for itself once its clock is set back. |
| Have the hub void the ID for the payee | Sound, but any bank could then use up another's IDs, and it waits for the payer's ledger. |
| Wait for the payer's bank to say | An offer would stay open for as long as that is away, or for ever if it was restored. |
| **The payee's own ledger declines a reserve that is past its deadline** | Chosen. A commit needs that ledger's hold. With no line, no hold, and a floor under its clock, there can be none. |

The floor was there already: `balance_at` has the directory record that a time has passed. So a release outlasts a restore with a clock that is set back, and costs one record for all the offers of a sweep.
The ledger's check is one comparison of the last bytes of a share, which is where its reference is. The payer's bank still tells the payee's of a refund, so that the usual release does not wait for the deadline.

The payer's side does not use the floor to call a payment refunded. That would leave the ID unused, and a repeat with a new deadline would then be paid after a restore. It voids the ID, as a queue does.

## How a bank knows that it was paid

The escrow compares no references, and another escrow's `Recall` compares only accounts and amounts. So "committed" from a hub may be of the same ID with other details. The first version therefore called a payment
committed only on reading its own line. The lists now say whether *this* transfer paid, which is as exact and comes sooner. Any other "committed" still waits for the line.

## A restored payee has lost offers that its core has accepted

| Option | Verdict |
|---|---|
| Log each list of offers at the directory before the core sees it | One more round trip and sync for every payment, and no payments while the directory is down. |
| The restored bank asks every other for its open offers | It fails if the payer was restored too, so something else is needed anyway. |
| **The core answers its open offers again** | Chosen. A key has its deadline, so the bank can watch for the end of an offer that it has never heard of. A core must do this anyway after its own crash. |

## The deadline at the escrow

The hub used to turn a deadline into a timeout. That counts from the escrow's crank, which may be long after the hub's, and by the steady clock. A settlement now has the deadline itself, and the crank that decides reads the wall clock.
All the flags of a try's row were taken, and its terms are unpacked only rarely. So the deadline is at the end of the packed terms, behind a byte that no flag has: it is sealed, spilled and recovered with them, 0.7 reads past it, and one look at the last byte finds it.

## What it costs

`bench pay --seconds 3 --accounts 30000`, with and without `--cores`, in turn, on four cores of a machine that others kept busy. CPU is of all the kernels, for each payment.

| Run | `pay` by alias, µs | With details, µs | Ratio | Alone, p50: ms and ms |
|---|---|---|---|---|
| 1 | 124 | 171 | 1.38 | 4.0, 8.2 |
| 2 | 116 | 183 | 1.58 | 3.7, 8.3 |
| 3 | 187 | 156 | 0.83 | 5.5, 7.9 |

The medians' ratio is 1.38, against a limit of 1.5, but the spread is wider than that margin. The hub's share is the same in both. A lone payment takes twice as long, since it also waits for a page and an answer of the core's.

An earlier build, whose rows were CBOR records that the SDK read back after each write, gave 1.70 and 1.06 in two such pairs. The rows were then packed, and the bank's copy of the statement changed at the same time, so what packing gains by itself is not known.
What is left to take: each bank writes a payment's row three times, and its sweep reads it once more. Rows that a list shares, as a lot's are, would make those one write and an index entry.

## Under faults

`lab/cores/run --seconds 10` has two cores of a million IBANs, three copies of each kernel, and strikes once with each of ten faults: either worker, either database, three leaders, and a restore of either bank or the hub.
Seed 1 (3,060 orders, before transfers went in lists) and seed 2 (6,820) both ended with nothing open, nothing in suspense, and each core's total equal to its ledger's balance and its position at the hub.
No order expired in either, since every fault was shorter than the deadline of 20 s. Expiry under cuts, skewed clocks and restores is tested only in the test kit, at each step.

## What an independent test found

Two cores, written anew from the reference page, recorded every row and answer on real processes. They sent 8 KB details, deadlines from 10 ms, answers within 0.1 s of the deadline, racing repeats and returns,
through restores of either bank, both and the hub, restores from before `use_core`, and moves from a live and a dead hub. No key had two ends or none, and each core's total was its balance. Two repeats got a wrong answer:

- A plain order under the ID of a payment with details was told `committed`, since an escrow compares no references. It now waits for the line, and is `paid_before`.
- A return that was repeated with other details was given the first one's end, before any comparison.

A settlement with a made-up `~details` reference moves real money, so it comes as a commit that no offer came before, and raises `details_lost`. It can end no offer on other terms.
