# Winning back the kernel's thread

## The problem

With the same modules, `bench pair` ran at 0.77 to 0.87 of 0.3.0's rate, and no one knew why. The ledger's thread in a
backlog had no slack for the 60 s. [Entries](entry-cost.md) had been tuned once, and every profile was flat.

## The roofline

On a Zen 5, in `bench settle` at saturation, the three kernels' threads spent 74 µs on a swap.

| | µs a swap | How it is known |
|---|---|---|
| The vats' own code, warm | 12 | [The cranks alone](crank-cost.md), and 16% of the samples |
| Encoding the rows that it logs | about 2 | 53 ns a row, warm, by a program that did nothing else |
| What no design avoids, with this sandbox | about 20 | Those two, with the calls to the host, the reset and TLS |
| The rest | over 50 | Look-ups, copies and waits for memory. No function has 7%. |

The hottest instructions are loads. A look-up by a random key is four misses in a row: the index's control bytes, its entry, the
block's address and the row. With 3,072 swaps in flight their rows do not fit in a core's cache. So the thread is at about a
quarter of its roofline, and what would close the gap is running other cranks during a miss. That needs cranks that can be interleaved,
or sharding by vat. Neither was built.

## Measuring

End to end, one build differs from itself by 10 to 20%, which hides anything here. So two builds ran at once, and each function's samples were
counted for every 100 in the vats' code, which had not changed. Totals then repeat within 2 or 3%, and single functions closer.
Each gain below is read from the functions that the change touches.

## Why `pair` was slower

| Cause | Share of the caller's thread |
|---|---|
| Probes for cold rows | 7.3%, of which about half is the first touch of a row that is needed anyway |
| Reading the clock twice a step | 2.4% |
| In about one run of four, no [footprints](footprints.md) at all | 8% of those runs |

The last was found by accident: a function that should not have changed had no samples. Footprints were off for a peer that was catching up,
and a link that is first judged with calls outstanding stays in that lane for as long as it is saturated.

## What each change gains by itself

| Change | Gain | Where |
|---|---|---|
| Footprints are off only for a queue too long to be remembered | 8% in a quarter of the runs | `pair` |
| Fetching ahead in the inbox, the ring of new rows and the footprints' table | 2% | `pair`; 1% in `settle` |
| The processor's counter in place of the steady clock | 1.8% | `pair`; 0.7% in the ledger |
| No probe of a node whose ID is newer than the checkpoint | 1.2% | `pair` |
| Nor of what a young call or promise holds, since holding writes a row | 1 to 2% | `pair`; nothing in `settle` |
| A resumed call shares its saved state, and is not copied | 1.1% | `pair` |
| A value of up to 70 bytes is inside its row, where it was 56 | 1% | The ledger |
| An index for each of a vat's maps, so that accounts are not scattered among marks | 1% | The ledger |
| Eviction fetches ahead | 0.5% | The ledger |
| Adding a handle is inlined | 0.5% | `pair` |

Together: 7 to 8% of `pair`'s caller and of the ledger in a backlog, and 1 to 2% of `settle`.

The counter has a trap. The library times it on first use, for 0.6 ms on a quiet machine and up to 200 ms on a noisy one. A new leader would have paid
that in its failover, so it is done as the process starts.

## What did not help

| Change | Result |
|---|---|
| Huge pages for the heap | 1 to 2% by this measure, for 10 to 40 MiB |
| One code-generation unit for the kernel | Nothing |
| Writing a map's key and value in place, to avoid a stalled copy | `map_set` fell from 11.3 to 4.5, and the total did not move. The stall had only been where earlier misses showed. |
| Varints written a byte at a time, or as arrays | 56 ns a row against 53 |
| An encoder that owns its buffer, so that its length can stay in a register | 81 ns against 53 |
| No look-up in an empty table | Nothing |
| [A busy client's stream on another thread](alternatives/busy-streams-aside.patch) | The stream is 9% of an escrow's thread. Moving it raised the vats' share from 14.9 and 14.3% to 14.6 and 17.1. But swaps a second fell in five comparisons of six on 8 cores, and CPU a swap rose by 8%. It may pay with cores to spare. |
