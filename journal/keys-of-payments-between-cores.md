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
| Turn it back, to come again with a deadline 1 ms earlier | Built first. No key ever changes, and a line still gives its own. |

But if the payee's bank was restored between two equal orders, within their deadline, and the first had not committed, the second took the first one's key (E26).

### The origin

So the salt was built after all. Eight bytes from the paying bank's address, its *origin*, follow the details wherever they are stored or hashed. Neither objection holds:

- The origin travels after the letter, where an earlier bank stops reading. That one's verdict then has the hash of the *bare* details, and the payer's bank takes those terms. So does it from a line, after a restore. To offer again on a refusal would have cost each payment a second.
- A dishonest bank that copies an origin is turned down as before, since a key still belongs to the bank that offered it first.

A bank that has just been upgraded also looks for each offer in its bare form, for 65 minutes, so that one which comes again keeps its key.
A ledger works out the payee's key from a hold, so a bar names just one payment, even if a verdict's key is all that the bank has left of it (E29).

## An entry's reference

The worker stores nothing, so the bank says when it was upgraded, and entries up to then keep the old form. A suffix only on collision would change with pruning.
A note in the ledger's log would carry that time through any restore, but would stop a restored bank that still runs the older code. So a restore from before the upgrade, or a new vat, moves it.

## A return's part

A note of each `RtrId` and its part would let new returns go on after any loss. It needs the directory for each return, a way to prune it, and the old guard all the same for earlier returns.
So the worker takes the next part only on facts that cannot change, and otherwise refuses with 409. The first guard failed since it counted on the bank's `part_missing` while an earlier part was open.

## A return that an earlier worker rejects

A return's details name both accounts, which a JSON core needs. A worker of 3ff6ef27 declines them unless `RtrChain` has them too (W57). None of these was built.

| Option | Why not |
|---|---|
| Add `RtrChain` to the message | It would no longer arrive as it was sent, and an earlier worker at the sender would call its repeat another return |
| Carry it in a form that the earlier worker ignores | One at the sender would not find its part, and would return the money again |
| Send it again with no accounts | One message would have two parts, and its core two ends |

## IDs that are dated at midnight

Dating them later, or not at all, would pay a repeat twice across the upgrade. A least `keep_for` of two days would refuse settings that are sound for other IDs. So a ledger gives such IDs a floor of their own.
