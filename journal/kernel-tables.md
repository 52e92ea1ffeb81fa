# How the kernel holds its state

## The problem

A backlog of 8 million entries must drain in 60 s, so a call has about 7 µs in each kernel, storage included. The
state must also be larger than memory, restart in under 2 s, and roll back a crank exactly. The trials that came with
the design had a byte overlay on an embedded store at 43,000 to 100,000 cranks a second before any vat ran, which is
already over that budget.

## What was chosen

**Typed rows in memory, encoded once a batch.** A crank changes Rust values. Sealing encodes each changed row once.
The starting design had one redo record a crank; we write one a batch, because most of a call's rows (the callee's
promise, its answer, its task) are born and die within the batch, and then cost no encoding, log space or
checkpoint work. Nothing is lost by it: no output leaves before the batch is durable anyway.

**A draft in place of an undo log.** A crank reads the tables and writes to its own draft. An undo log would have put
a branch in every table write, for the sake of the rare crank that throws.

**The kernel chooses where checkpoints end.** We first planned to let the store checkpoint wherever it had got to.
That is wrong unless the kernel keeps a tombstone for every deleted row until the next checkpoint: a row born before
the store's chosen point and deleted after it would come back from the checkpoint. At a million deletions an epoch the
tombstones would have been most of the cache. With cuts chosen by the kernel, a row born and deleted within an epoch is
forgotten at once.

**A table that has all its rows in memory never asks the store.** Answers, pins and claims are short-lived, so the
check that a new question's number is unused costs no read.

**Ordered indexes are built on the first scan**, and dropped eight sweeps after the last. Maps were always indexed at
first; B-tree inserts and key comparisons were 9% of a swap's kernel thread, for scans that only statements make. The
price was a pause when the first scan sorted up to an epoch's rows; [map scans](map-scans.md) has what became of that.

**A frozen view for recounts.** Recounting references needs one consistent moment, and must not stop traffic. While a
walk runs, a table saves the old value of each unread row that changes. Counts are first summed into 65,536 buckets,
so 12 million objects need 512 KiB and not a map of them all; only buckets that do not balance are counted exactly.

## Making it faster

Of the alternatives above, only the index of maps was measured; the rest were rejected on paper.

The profile of a swap is flat, and its largest items are cache misses: looking up rows 20 to 25%, allocating 4 to 5%,
`memmove` 3%. Measurements are `bench settle` (settlements per core-second) and `bench pair` on 8-core virtual
machines, where two runs of one program differ by up to 30%.

| Change | Before | After | Runs |
|---|---|---|---|
| Rows inside the hash table, to rows in reused places behind an 8-byte index (with class scheduling and lazy map indexes) | 3,308 | 3,683 | one each |
| An array of recent rows in front of the index, and bodies up to 56 bytes inside their rows: `settle` | 4,864 4,174 4,577 3,941 3,892 3,854 | 4,848 4,853 4,720 4,230 4,242 3,959 | alternating, two machines |
| The same: `pair`, thousand calls/s | 161 118 162 82 134 101 | 127 140 115 86 98 85 | the same |
| Thin LTO and one codegen unit: `settle` | 3,740 2,838 3,597 | 3,408 3,989 3,591 | alternating, 32 cores |

The second change gains about 6% on the main job and was slower in four of six `pair` runs, where 2,048 calls in
flight push rows out of the recent array anyway. We kept it for the main job.

## Graves, and a ring by serial number

In a backlog's drain, 12% of the kernel's thread went on rows that were already dead. Each resolution read a promise and
a continuation, deleted both, and left two whole rows behind as tombstones. Those were pushed into the large index, and
swept out of it again after the checkpoint, with a cache miss each time.

A deleted row now gives up its place at once, so the next row lands on a warm line. What is kept is two bits, in a plot
that 64 neighbouring serial numbers share. The array of recent rows became a ring that serial numbers go round in
order, so that rows made together are found together. Keys with no serial number, such as a vat's map keys, skip the
ring: the search that showed them absent has just warmed their place in the index. Rows are also encoded straight
into the record, method names sit inside their rows, and a peer's call that ends as it arrives gets no promise.

These were measured on a busy Zen 5 with the two programs *running at the same time*, so that both meet the same noise.
Runs then differ by about 5%, where runs in turn differed by 30%.

| Figure | Before | After |
|---|---|---|
| Adding to the index, removing and sweeping, as a share of the drain's thread | 6.8% | about 1% |
| Sealing, as a share of `settle`'s thread | 8.2% | 5.1% |
| `pair`, the caller's CPU, µs a call (graves and ring alone) | 6.84, 7.02 | 6.87, 6.05 |
| `settle`, per core-second (the same) | 7,087, 6,600, 6,778 | 6,947, 6,895, 6,873 |

So it is a gain for the drain, and close to nothing for swaps, whose rows are mostly in vats' maps.

**What did not help.** Sealing is 8 to 10% of a saturated thread, so it had three more tries.

| Guess | Change | Result |
|---|---|---|
| Short varints pay for a call to `memcpy` | Push up to five bytes one at a time | No better: 9.1% against 6.3%, in separate runs |
| The record's buffer is cold, as another thread had it last | Encode into one reused buffer, then copy | 10.4 and 10.5% against 10.7 and 10.5% |
| The rows are cold again by the end of a long batch | Prefetch six rows ahead, and the next free place | 8.3 and 8.0% against 10.6 and 10.2%; swaps a core-second +2% and −1% |

The third guess was right, but the gain could not be seen from outside, and it was dropped until [a finer method](footprints.md) showed it.

**Wrong guesses.** We budgeted 5 µs a crank from the trials' figures, which were taken in a loop with warm caches. In
a running network the same crank costs 15 to 25 µs: the escrow's code, the ledger's, TLS and the system's network
stack take turns in one 1 MiB cache, and a row written at the reserve has left it by the commit. We also expected the
allocator to matter, since it tops the profile. Three others measured the same; its time is the miss on the memory
that it hands out, which someone would pay anyway. See [memory](memory.md).
