# A try is a row, and one message carries many

## The problem

A swap took 7 cranks at any load. Each leg had its own two calls and its own hold object, which was exported, imported and dropped. Each settlement was a suspended call, whose
arguments were its only full state. So nothing could be batched, and nothing could be rebuilt after a loss.

## Options

Only the chosen ones were built. The others were turned down by counting their cranks, or by argument.

| Question | Chosen | Turned down |
|---|---|---|
| Who waits for a ledger's answer | A *flight*: a call that has some messages and their timeouts, and no other state. A lone settlement's own call is its flight. | One-way messages in both directions: 9 cranks for a lone swap, no expiry, and a timer would still need a call. A call for each message: a crank to begin each. |
| When a reserve leaves | At once, unless each of its ledgers has taken one in the last 10 ms and others are under way. Then at the end of the commit group. | Always at the group's end: 8 cranks and an open promise for a lone swap, which is nearly every swap of `main.toml`. And only a call's first crank can give a 429. |
| What shares a message | Every try that has a leg at that ledger | Tries with the same ledgers: a hub of twelve has 66 pairs. |
| How often a flight wakes | Once, if all its messages have the same tries. A ledger that objects rejects its promise, which ends that wait early. Otherwise at each answer. | Always once: a ledger that is cut off would hold up every try of the batch. |
| A gathered reserve that backpressure refuses | It waits in the escrow, in order. Later clients of that ledger send an empty batch first, and get the 429 from that. | An error or a refund: the first would be kept under the client's idempotency key, and the second uses up its ID. |
| Beginning a call of the escrow's own | A new object asks for a wake-up, which cannot be refused or lost. | A message to itself: a busy vat sheds those, and 0.5 needed a second path for each. |
| Knowing a repeat at another escrow | The key names the try that paid, and each ledger is asked whether that had these legs. | A digest of the terms in the key: a hash for every swap, and it cannot show that the other legs were applied. |
| Partners of 0.5 | Ledgers are upgraded first, and serve both protocols. An escrow speaks only the new one. | Both in the escrow: its promises about IDs would go on depending on who its partners are. |
| Calls of 0.5 at an upgrade | Taken over once they have every hold, and committed only if each hold still stands | Left to drain on their own code, which commits late, and before 0.5 on lost holds |
| Many settlements with one `when` | Cohorts of 50, each behind a call that waits for the one before | One watcher for the condition: the kernel would no longer see a cycle through it. |
| Forgetting | `prune` deletes a try five days after its end, with its keys if its ID is dated, and raises a floor to that date. | Dated keys in a map of their own: an upgraded store would need two look-ups for each. |

## Counts

For one swap on three kernels, from `cost.rs`. The last row is one of 50 that come together.

| | Cranks | Fuel | Look-ups | Logged rows | Logged bytes |
|---|---|---|---|---|---|
| Hold objects | 7 | 177,616 | 783 | 139 | 7,950 |
| A try is a row | 7 | 278,647 | 648 | 97 | 6,590 |
| And shares its messages | under 2 | 140,794 | 191 | 30 | 1,987 |

The second row also pays for what the first lacks: sealed terms, a tagged end that each ledger keeps, and both sides' names in each line. A swap has two rows under random keys, where it had four.
`bench settle` on real processes counted 1.42 cranks a swap at saturation.

## Wrong guesses

- Fuel was expected to fall, since a probe that could only commit took 30,000. It rose by half. Fuel counts each byte that is copied, and a profile by instruction is flat: of
  250,000 for a lone swap, the allocator has 40,000, packing and unpacking about as much, and the seal under 10,000. Taking it down needs rows that are read in place, with ledgers as numbers.
  In one harness a lone swap's guest instructions rose from 139,000 to 236,000, and the host's fell from 706,000 to 651,000. So a swap with no company is a little dearer than it was.
- A wide try was made linear by splitting its flight in sixteens. But each wake still rewrote the try's row, so 1,000 declines took 2,206 million fuel, against 124 million for 250. Such a
  flight now lets answers gather for 50 ms.
- A file had 8 chunks of 50 under way, which made 1,359 items a second on a machine where a swap's p99 was 144 ms. More at once would all have queued ahead of other clients. Chunks now begin one
  after another, up to 50 under way. That made 2,902 on the same machine, which had a load of about 50 and a kernel that was barely optimised.

## What it gives up

- A gathered settlement has no call of its own. `vatkeep why` finds its flight by its ID, after a second, but not by its idempotency key, and `vat cancel` refunds a whole flight.
- A commit that only the escrow's own kernel has applied shows as pending.
- `prune` frees a try's terms only after five days.
