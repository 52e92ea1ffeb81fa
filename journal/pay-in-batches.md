# Paying in batches

## The problem

Banks call `pay`, and only `settle` was batched. On four cores a payment by name took 9.1 cranks and 529 µs (609 with 0.7.0), against 0.1 cranks and 48 µs for a swap. The profile was flat: each payment
had its own calls at the bank, the hub, the payee's bank and the escrow, and eight row writes at the bank. The kernel joins only clients' calls, so between vats the lists had to be made by hand.

## The design

| Where | What | File |
|---|---|---|
| Bank | Plain orders with new IDs are a *lot*: a row of terms, a row of progress, and one index entry each. A lone order is a lot of one. | `bank/lots.rs` |
| Bank | One call, the *trip*, sends the lot's aliases as one message, and its transfers as one for each part of the answer. | `bank/trips.rs` |
| Hub | All banks' aliases of a commit group go as one message to each payee's bank, and their transfers as one list to the escrow. | `hub/aliases.rs`, `hub/lists.rs` |
| Escrow | A list is admitted as a batch of calls is. | `escrow/lists.rs` |
| Every list | It is answered in *parts*, each with the promise of the rest, so an absent bank holds up only its own items. | `parts.rs` |

Anything unusual is *spilled* into the rows that an order had before, and goes on in the code that it had before. Queues, requests and returns need those anyway.

## Options

| Question | Chosen | Turned down |
|---|---|---|
| Look the alias up in the messages that reserve? | No: two trips to the hub | It would save two hops of about ten. But an order would leave with no payee stored, so a repeat could follow an alias that had moved. And a hub would hold a transfer back during a look-up, while a bank relies on its taking calls in order. Not built. |
| Who deals with an unusual item at the hub? | The hub says "alone", and the bank sends it again as a new sending | The hub's trying it again later. That could land after a later call had told the bank that nothing was under way. For the same reason a single transfer first flushes the lists that have gathered. |
| What does a list of aliases give? | An account, or nothing | The full check. A mismatch is asked again singly, which also serves a payee's bank of 0.7. |
| Compare the reference with the statement first? | Only if the escrow says that this try did not pay it | Before each order, as it was: a search of the lines for every payment. |
| A promise for each item | Only for one that is spilled, or has its own rows | For all. It is simpler, but promises and their wake-ups were much of the cost. |
| A lone order | The same path, so every older test runs through it | Its old path, as at the escrow |
| Long waits, for `evidence` | Three numbers in the progress row | A row each, which would be written just when the bank is overloaded |

## What each step gained

`vatkeep-lab bench pay`, on a machine of 32 cores that others loaded to between 30 and 90. Only figures in one row were run together or within minutes, and like runs differed by up to a factor of two.
Cranks include the first burst of calls, which go alone.

| Step, by itself | Banks | Cranks for each payment | Payments for a core's second |
|---|---|---|---|
| Lots, lists and parts, built together | 3 | 9.1 to 0.73 | 1,890 to 7,850 |
| Aliases share a round | 3 | 0.73 to 0.61 | 6,870 to 7,370 |
| | 12 | 2.92 to 1.86 | 3,530 to 4,780 |
| Both rounds, against none | 3 | 0.83 to 0.61 | 7,400 to 7,470 |
| | 12 | 3.52 to 1.98 | 1,630 to 2,400 |

With real syncs, a lone payment took 51 and 44 ms with 0.7.0's modules, and 52 and 41 ms with rounds, side by side. It has the same syncs, and a few more cranks.

## A first trial of spacing a bank's lots

A bank whose hub took over 100 ms kept its lots a quarter of the excess apart, up to 40 ms, and later orders joined the one that waited. [A later form](full-hubs.md) is in.
With twelve banks it took the cranks for a payment from 7.2 and 8.4 to 5.9 and 5.2, in runs that were too starved to time. [On an idle machine](pay-measured.md) it took a full hub from 1,500 to 2,300 payments a second to 14,600 to 17,600.

## Wrong guesses

- **That batches grow with the load.** They grow where the thread is full. With twelve banks that is the hub's, while each bank is idle and sends lots of seven, in lists of three. The hub then spent 13 cranks on a lot.
- **That an escrow's "committed" says whose order was paid.** It compares no references. Once a spilled order's answer took a longer way than its repeat's, the repeat's reference could be stored. A test under load found that, and the tests at every step did not, since their repeats had the same terms.

## What is left

- An order that fails for good, as for a wrong name, costs what every payment did before, and a second look-up.
- After a restart, calls go alone until the first has run, so a burst then costs about 15 cranks each.
- A lot with both aliases and numbers sends two lists.
- The profile is flat again: no function has over 4%. Under a third is in the modules.
