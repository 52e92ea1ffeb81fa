# The paying account's ledger owns a settlement's ID

## The problem

A ledger knew a leg by its escrow's name, its ID and its place. So any other escrow could pay an ID again. Version 0.5 met each way of
getting another name with a guard: `replace`, `never_restored`, `admit`, a roll call of earlier escrows, a note of renamings. Two
expected failures remained, a spare that was connected early and a `replace` that a restore undid. The roll call also made connecting 1,000 escrows cost a ledger
41.5 s of CPU, and told the 1,001st that a running escrow was lost.

## The rule

A key is a paying account and an ID. A hold takes it, a commit or a refund keeps it, and a withdrawal gives it back. An escrow says "refunded" only when every
paying leg's ledger has given this try the key, or said that it is used up. Otherwise it drops the try and gives an error.

## Options

Only the chosen ones were built. The others were turned down by argument.

| Question | Chosen | Turned down |
|---|---|---|
| Where the key is | Its own map, written once, at the reserve. A commit does not touch it. Marks stay for every leg, so a swap has four rows under random keys, where it had three. | Keys in place of the payer's marks: `adjust` needs an escrow, an ID and a place to name one leg, and a restored escrow could then have used an ID again the other way round. One row for each ID: it grows with the escrows that share the ID. Marks can go once recovery no longer uses `adjust`. |
| How a repeat learns the first outcome | `recall` names the key's owner, and is asked again under that name. | A digest of the terms in the key: escrows have no common name for a ledger yet, nothing from 0.5 has a digest, and it cannot show that the other legs were applied. |
| Whose word a refund needs | Every payer's | Any one payer's. That is enough for a true repeat, but a paid ID that comes with one more payer, who is short, would be called refunded. |
| When a refund may be said | At the payer's hold, since every release uses up the key, an operator's too | Once the ledger has stored the refund. That costs a round trip, and a funded deal whose payer's ledger is lost could never end. |
| A payer's decline | Uses up the key in the same crank, and returns a rejected promise | A second message: one more round trip for each refund for lack of funds |
| The messages | `reserve` and `greet` keep their arguments, so modules of 0.5 and 0.6 mix in any order. | The first draft added an argument so that ledgers of 0.5 would refuse. Every member would have had to upgrade its ledger before any upgraded an escrow. |
| Old stores | Nothing is converted. An upgraded ledger also seeks the ID among the marks, and gives a debit its key when it prunes it. | A walk over the whole statement: a random write for each old debit, and marks that are already pruned would still need the seek. |
| A repeat in `outcomes` | Listed with `settled_by`, and no legs | With its legs: the steps after a restore would have credited the payee once for each escrow. |
| The arbiter | A deal's ID has a random secret that the key leaves out. | Keeping its key: with `replace` gone, a new arbiter at a new escrow would not have been asked for it. A prefix that only some desks may use: every arbiter would have needed a new desk. |
| Old modules | The kernel refuses a module from before 0.5 that names the examples' source files. | Refusing every module of that age: other programs gain nothing by it. |

## What it gives up

- With the payer's ledger cut off, a settlement that times out stays pending, and its refund costs one more message after the cut.
- A revoked mandate, or a debit out of scope, is an error and no longer a refund. So is a payer's ledger that has no room: the first draft waited to record the refund, and so hung on a full disk.
- A repeat of lines that state no count of legs is always an error. The code that could call some of them committed is gone.
- If an escrow and a ledger are both lost with no backup and no key, nothing stops the new pair from opening. The roll call at a surviving ledger did.

## What the first draft missed

- A restored ledger got its keys back by `adjust`, which has only commits, so a spare paid an ID that had been refunded. An escrow now keeps each ledger's refunds, and
  `connect` gives them to one that is closed. That is the first part of the book that a restored ledger will fetch by itself.
- A hold was taken as its ledger's word for ever. But that ledger may have been restored and reopened since, and have paid the ID through a spare. Once its name has another
  mandate, only a confirmed release counts.
- An upgraded arbiter that had never been restored was trusted to have every deal from before 0.6, and so paid another arbiter's again. Each now asks for the list once.
