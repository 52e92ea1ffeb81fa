# Keys of payments between cores

**Problem.** A payment is its paying ledger's, account's and ID. An offer's key lacked the ledger, an entry's reference the account, and a pacs.004 had no lasting tie to its part. Cores have stored those keys and references,
and a restored bank must give them again from lines alone. These options were weighed by reading; only the chosen ones were built.

## An offer's key

| Option | Why not, or what it costs |
|---|---|
| Put the bank's name in every key | A line names a split-off or renamed ledger otherwise than its offer did, so a restore would change the key. A backup's older code would too. |
| Add the name only when two collide | Which came first is lost in a restore, so the second's commit could take the first's key. |
| Salt the details' hash with the payer's address | An earlier bank refuses such details, and a dishonest one can copy the salt. |
| Decline the second offer | Safe, but a sound payment is refunded. An earlier payer's bank gets this. |
| **Turn it back, to come again with a deadline 1 ms earlier** | No key ever changes, and a line still gives its own. |

What is left: if the payee's bank is restored between two equal orders, within their deadline, and the first has not committed, the second takes the first one's key. It is then ignored and expires, or gets the first one's verdict. No money is lost.

## An entry's reference

The worker stores nothing, so the bank says when it was upgraded, and entries up to then keep the old form. A suffix only on collision would change with pruning.
A note in the ledger's log would carry that time through any restore, but would stop a restored bank that still runs the older code. So a restore from before the upgrade, or a new vat, moves it.

## A return's part

A note of each `RtrId` and its part would let new returns go on after any loss. It needs the directory for each return, a way to prune it, and the old guard all the same for earlier returns.
So the worker takes the next part only on facts that cannot change, and otherwise refuses with 409. The first guard failed since it counted on the bank's `part_missing` while an earlier part was open.

## IDs that are dated at midnight

Dating them later, or not at all, would pay a repeat twice across the upgrade. A least `keep_for` of two days would refuse settings that are sound for other IDs. So a ledger gives such IDs a floor of their own.
