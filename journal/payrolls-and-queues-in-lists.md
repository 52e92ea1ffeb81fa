# Payrolls and queues go in lists

**Problem.** `vatkeep payroll` made one call for each row, with its own look-up, note and transfer: 10,000 rows took 19 s. One account's queue was paid at 80 a second, so a funded queue of 20,000 missed its deadline.
Payrolls' paid rows and cancelled IDs stayed for ever.

All figures are single runs of `bench payroll` on a machine with a load of 35 to 70 on 32 cores, with stores in memory. They differ by a third from run to run, so only the large steps mean anything.
The rows go by alias to three banks whose accounts have the same numbers, which is the worst case for the check that no account is paid twice.

## Payrolls

| Step, each on top of the last | Rows a second | CPU of all kernels, µs a row | Of the payer's |
|---|---|---|---|
| 0.7.0 | 1,300 | 1,380 | 710 |
| 64 rows in a call, and one note for them. Look-ups and transfers still go singly. | 4,600 | 510 | 210 |
| One look-up and one transfer for the list, with each row's own order, sending and receipt | 3,500 and 5,200 | 480 and 350 | 260 and 220 |
| The rows in a lot, paid rows packed, and the command given a URL, whose calls are not in the record of actions | 4,300 and 4,600 | 320 and 350 | 170 and 160 |
| The bank's lines in pages, and no reading of the ledger for each list | 5,600 | 280 | 140 |
| 128 rows in a call, 12 calls at once | 12,500 | 170 | 95 |
| The same, 24 at once | 10,100 | 210 | 120 |

The first three rows of figures were sent by an operator's name for the bank. The steps that share a row were not timed apart.
**The step with no reading was unsafe.** A row that comes by plain `pay` has its claim only once its line is read, so a list that followed at once paid its payee again:
`a_list_does_not_pay_whom_a_row_by_pay_has_only_just_paid`. A list now asks for its reading first, and waits for it only after the hub has answered.
Side by side at a load of 90, the payer's kernel took 123 µs a row so, and 126 with no reading. Nine lists at once took 20.5 s, and fifteen 19.8.

**A wrong guess.** The second design stored for each row just what `pay_row` stores, so that all its rules held unchanged. That is about 40 operations on maps for a row, and the shared messages gained the payer's kernel nothing.
A lot has one entry for a row, and *spilling* gives a row the old form at the moment that anything else needs it. So the rules still live in one place, and a list does only the usual.

| Question | Chosen | Not chosen |
|---|---|---|
| What a list does with an odd row | It answers `false`, and the command sends that to `pay_row` | All the rules twice |
| When the note is written | With the claims | Before them, which saves a crank. Two lists could then both note one payee, and a restore could not tell which had left. |
| A row is taken over before its list's note is recorded | Spilling writes a note of its own | A receipt for each row |
| Two banks' accounts have one number | The hub says once for a list which ledgers keep each name's accounts. The payroll keeps what each name first meant. | `names_of` for each such row, which is a round trip |
| The claims | Still one entry for a row, in 0.7's map | A packed one. A call of 0.7 that is open in an upgrade would not see it. |

**Missed.** Instant payments beside the payroll had 5 to 13 times their calm p99 at these rates, against 10 with 0.7.0 at a tenth of the rate. The aim is 2. The payroll fills the payer's thread, and nothing gives it a lower priority there.
More lists at once made that worse and were no faster, so the command has 9.
A payroll that a second account sends still goes row by row.

## Queues

The funded head of a queue leaves as one *run* of up to 128. A funded queue of 20,000 is now paid in 11 s, where 0.7.0 paid 3,684 in 45 s. After any failure one goes alone, so a waiting queue costs what it did: 6,000 that wait for a limit use 0.01 cores.

One message does not keep the order. If an unqueued payment takes some funds meanwhile, a large head is short and the small ones behind it are not.

| Option | Why not |
|---|---|
| Only runs whose amounts never fall | Runs of two |
| Each leaves the sum of those ahead, less what the ledger has seen held | A counter for each run, which a slow offer outlasts |
| The escrow commits each only after the one before | An absent bank would hold up all, and the decision rules would change |
| **Chosen:** the payer's ledger takes each only once the ID before it is in use | It needs no state but that ID, and covers that ledger's own limit too |

A payee's ledger does not know of runs. So once an offer finds no room in its limit, later offers of that payer in the same message are `busy`. If the escrow splits a run between messages, a later part may still take that room.
What remains is that one may be paid while one ahead of it waits for *another* bank. It takes nothing that the other needs.

Runs are not pipelined: that would put one payee's offers in several messages. Each ended order still has its own note and its own call to the ledger, which is the next cost.

## What may be pruned

A paid row is kept so that another spelling of its payee is not paid, and that has another ID. So it can go only when no ID of its payroll can be paid. That is so for a dated name, once the ledger has forgotten IDs of its date.
The same holds for a dated ID that was cancelled, if the ledger had the refund: otherwise the note is its only record. Their notes leave the directory too.

Undated names stay, as their IDs do at the ledger. [Requests](pruning-the-log.md#requests) need a floor at the bank.
