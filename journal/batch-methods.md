# Batch methods

**Problem.** At an escrow's kernel, a swap spent about 45 of its 96 µs before and after the escrow's own work: in the gateway, at the door, on its key, its promise, its crank and its CBOR.
The profile was flat, because every stage ran once for each call. A trial in which the gateway made one call of each read had shown 28% for the whole swap, but it had no keys, and one cut ledger held up its whole batch.

**Decision.** The door joins calls. A method may have a batch method beside it, which gets up to 128 calls in one crank, and one handle by which any later crank answers any of them.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where are calls joined? | At the door, when the first one's turn comes | In the gateway, as in the trial. That joins only one read of one stream, so plain HTTP and many small clients gain nothing, and a key must be judged before its call joins anything. |
| Is a lone call a batch of one? | No. It goes to the ordinary method. | It was the first design. The call's result would have been left open for the handle, and so be no longer the call that waits: a cycle through a deal would not be found, and `why` and `cancel` would lose it. It also needed one more object and promise. The price is two methods that must agree. |
| How does the kernel know? | The ordinary method says so as it runs | A list in the module, which native vats in tests lack, and which must be stored and kept in step with upgrades. The price is that the first call after a boot goes alone. |
| What is an item? | A result that has a number and no row | A new kind of key row, naming a batch and a place, with outcomes kept by batch. Then look-ups, repeats, expiry, pins, loans and restores would each have had two forms. As it is, the clients' side cannot tell an item from a call, and an item that must follow a promise or run alone just gets its row. |
| What is the handle? | A resolver of the batch's result | A new kind of object. A resolver already survives crashes and upgrades, and rejects its promise when it is dropped or its vat ends. |
| After a trap? | The task keeps its place, and runs each item alone | Putting the items at the head of the queue, which is stored by number. Bisecting was not tried. |
| Who says that an item did not run? | The vat, in the first crank | Rolling back and running the batch again without it, which doubles the cost of a batch for each bad item, and most of all under backpressure. |

Two cliffs came out of reading the escrow's use of it. To keep their order, it leaves all items after a deal to run alone, so with one deal in a hundred nearly half would. The door now ends a batch at a call that passes a promise.
And a method whose calls each burn a tenth of a crank's fuel would fail every full batch. A vat's batches now halve when one fails, and grow by one otherwise.

## What each change gains

`vatkeep-lab bench door` makes keyed calls in the shape of a swap to a vat that only waits 1 ms, so it has none of the escrow's costs. These are µs of the kernel's CPU for each call, on four cores of a 2.1 GHz Xeon that others were loading.
Runs minutes apart differ by a half, so compare only within a row.

| Change | Before | After | |
|---|---|---|---|
| Batches, against `--singly` | 19.8 | 11.1 | One after the other, before the next change |
| The same | 17.7, 23.2 | 12.3, 14.5 | After it |
| Less work for each request | 16.1, 16.3 | 12.8, 10.6 | Side by side, then with the cores exchanged |

The last is many small changes, which were not timed apart. By the profile before them, as shares of the kernel's CPU:

| Was | Share | Now |
|---|---|---|
| A line's arguments were passed over by `serde_json`, and then read again | About 10% | A line as the libraries write it is read at a glance |
| A request was moved about in a B-tree, and its arguments copied twice | Up to 5% | It is boxed once, and lent |
| Its key was unquoted and copied five times, and always pinned | About 5% | Once, and pinned only if it has a row |
| The canonical form went through a general CBOR decoder | About 4% | Shortest heads are copied |
| Waiters were in two B-trees | About 3% | Queues, from which most leave at the front |

**Tried, with no gain:** remembering, while a batch is joined, which URLs had been probed and which target fitted ([the patch](alternatives/probed-urls.patch)). In six runs side by side it took 6.3 to 7.4 µs, against 6.1 to 8.0 without.
So those look-ups are not what costs, though they are most of the count.

## What was left

- **Packed arguments and answers** were not built. In a saturated `bench settle` with batches, all CBOR that the escrow and the ledgers read through the SDK's quick path is 1.1% of the kernels' CPU, all that they write 1.0%,
  and JSON both ways 2%. A schema in the gateway would have to follow every upgrade, for at most 3%.
- **The digest is still made on the kernel's thread.** It is 0.7% of a swap, and is keyed by the kernel's secret.
- **A key is still a row in random order,** logged as it opens and as it ends. With its look-up and its checkpoints, that is about an eighth of `bench door` on a new store, and will be more on an old one.
  A hash that begins with the time in a dated key would put them in order. It needs a second look-up for as long as any key from before the upgrade is open, and nothing counts those.
- **Calls from vats and peers are not joined.** They can send a list themselves.
- The roofline is about 2 µs a call: 200 bytes of JSON each way, two keyed hashes, and two random touches. The best runs took 6.1. No function has over 6% of that.
