# Banks of split-off ledgers

## The problem

A member that splits its accounts over two ledgers runs a bank beside each. Independent tests found that a window put one account's credits under one name and its debits under the other, and that a request
to such an account stayed at a bank that could not pay it. Reading for more of the kind found two: such an account could not pay its neighbour as `alias@member`, and the first bank called the second's payments unknown.

## Options

| Option | For | Against |
|---|---|---|
| One bank for all of a member's ledgers | One address for the member's programs | A bank is right after a restore only because it shares a backup and a log with its ledger. A split-off ledger may be at another kernel, so every rule about lines, notes and IDs would need a second form. Its one core would also undo the split. Not built. |
| Net windows by the member | A line in the hub | Limits are each ledger's, so no position could be given to `shift_position`. |
| Each bank keeps to its ledger, and the hub sends each thing to the ledger that has the account | No new state to recover but one note | The member's programs choose the bank by the account. |

## The choice

The third.

- The escrow tells the hub each leg's ledger as the try had it, so a later `split` changes no window.
- The first bank looks a request's alias up, and notes the account before the hub passes the request on. Otherwise a moved alias would open it at both banks, whose ledgers would each pay it once.
- A credit may name a ledger otherwise than an earlier leg of its settlement, and a repeat compares ledgers and not names.
- A bank asks the hub about any ID of an account that its ledger lacks. The keeper's silence is an error to repeat.

A window that 0.7 closed, and that is counted again after a restore, gets the new names. The next window carries the difference, and both list it.

## What 0.7 had counted

An open window kept the old names for legs from before the upgrade, and for those that a backup with 0.7's modules recovered. Now each hub goes once through its open windows, and
asks the escrow whose each leg is. To read the outcomes again would miss those that are pruned, whose terms last five days more. A window that 0.8 had closed, and 0.7 counted again,
put a false difference into the next. The first attempt looked for the rows that list such a difference, but 0.7 wrote none, so closed windows are added up to find them.
Until that is done no window is shown or closed. A payment whose terms are gone raises `unplaced_legs`.

The tests are in vats/payments/tests/payments/splits.rs. All five failed before.
