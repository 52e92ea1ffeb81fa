# The cost of a message

## The problem

The main job's p99 follows its busiest kernel's thread, and at that job's rates a batch has a message or two. But every count so far had been
of full batches. With one call in flight, `cargo run --example steps` in the kernel took 75,055 instructions for an awaited call, against 29,828
with fifty. So sealing and sending a batch cost more than the call in it.

## The method

`steps` runs two kernels with no disk, link or sandbox, and `callgrind` counts the instructions of both. `echo` is an awaited call, and `hold` a client's call that passes
two objects. `gather` is a client's call that is left open until one message for many is answered, as an escrow's now is. Counts move by about 1% with
the way that the compiler divides the crate. They do not show misses in the processor's caches, and no p99 was measured.

Each row has the changes above it. Instructions are in thousands.

| | `echo`, 1 in flight | 50 | `hold`, 1 | 50 | `gather`, 1 | 50 |
|---|---|---|---|---|---|---|
| Before | 75.1 | 29.8 | 252.3 | 124.6 | | |
| [An owner for pairs](owners.md) | 79.8 | 31.5 | 267.7 | 131.4 | | |
| 1. Cheap seals | 55.1 | 30.3 | 200.2 | 127.2 | | |
| 2. A row is found once | 52.2 | 27.5 | 191.6 | 118.7 | | |
| 3. Mail is read where it lies | 52.0 | 27.3 | 190.7 | 118.2 | | |
| 4. A key is hashed once, a name is signed once, and a recent row is found with no hash | 51.0 | 26.8 | 184.8 | 115.1 | 118.5 | 52.7 |
| 5. A link's marks are in its pair's row | 49.7 | 26.7 | 180.8 | 114.9 | 116.6 | 52.7 |
| 6. No endless timer, and no suspect behind an open promise | 49.8 | 26.7 | 180.9 | 114.9 | 112.1 | 48.9 |
| 7. A call's own result is left open | 49.6 | 26.5 | 180.5 | 114.4 | 106.9 | 43.8 |

| Change | Look-ups | Logged rows | Logged bytes |
|---|---|---|---|
| 1, for a lone `echo` | 85 to 77 | 14 | 675 to 532 |
| 2, the same | 77 to 47 | | |
| 5, the same | 47 to 45 | 14 to 12 | 532 to 510 |
| 6, for a `gather` among 50 | 82 to 79 | 14 to 10 | 407 to 339 |
| 7, the same | 79 to 64 | 10 to 8 | 339 to 298 |

Together they took a lone swap from 648 look-ups, 97 rows and 6,590 bytes to 422, 87 and 6,089. One among fifty went from 191, 30 and 1,987 to 120, 24 and 1,870.
Other work on maps and the escrow came between those two counts.

**1** is six things, measured together. The profile gave about these shares of the 12,000 saved in each batch.

| Each batch had | Instructions | Now |
|---|---|---|
| Listed all 72 tables to find the few that had changed | 5,000 | It goes by the set bits. |
| Logged every table's count of rows | 2,100 | It logs those that changed. The last record of an epoch has a row with all, since a checkpoint covers whole epochs. |
| Made its mark twice, each time with a BLAKE3 and two SipHashes | 2,300 | A link keeps its branch, and its last mark. |
| Probed an outbox that was in memory, hashed a peer's ID for its account, and gave each dead row a group of tombstones | The rest | None of those |

An acknowledgement alone also no longer brings its pair into a record that is written for others. It waits for the pair's next change, or 20 ms. Two kernels cannot show that gain.

**6 and 7** came from reading what the escrow asks for. It opens a promise with no end, keeps the resolver, and returns the promise. That made five rows: the result, the promise, the resolver, a timer
that could never be due, and a suspect for the search for deadlocks. A follower of an open promise is on no cycle until that promise waits for something, which then makes that one a suspect.
And if a crank has put the promise nowhere else, no one can tell it from the call's result.

## What failed

| | |
|---|---|
| Reading mail in place, and forcing steps' constructors inline | The guess was 5%, since `memcpy` is 8% of the instructions. It gave 0.4%. The copies are spread over thirty callers. |
| Prefetching a footprint with no branch | About 1.4% more instructions. Not kept. |
| Halving the look-ups | It took only 9% off. A repeated look-up was already about 45 instructions. |

## Where the thread's time is now

These are shares of `perf` samples on kernels' threads, after change 2, in one run each on a machine with three times as much load as cores. `bench settle` had 500 swaps in flight.

| | `bench pair` | `bench settle` |
|---|---|---|
| Vats' code and the sandbox | 21% | 25% |
| Linux and `tokio` | 18% | 21% |
| Tables, which in a settlement are mostly its maps | 5% | 9% |
| The vats' owner: drafts, host calls and promises | 11% | 7% |
| Pairs, the graph, the router and the scheduler | 12% | 6% |
| Clients | | 2% |
| `libc`, mostly copying | 10% | 5% |

The kernel's own code is 29% and 25%. So no change to it alone can double `bench pair`.

## Not built

| | Why |
|---|---|
| A call's promises in its row | It would save two of an awaited call's five rows, and by the profile about 3,000 instructions. An answer names only its promise, so a cold one needs an index, which is a row again. A settlement among many no longer has such a call. |
| No answer to a one-way send | Settlements no longer make any. Only an answer shows that a send ended well before its peer was lost. An acknowledgement could show that if it also said how far its sender's own stream had got, which changes the protocol. |
| 300 bytes for a waiting entry | Its rows are 224. The rest is the reserve that lets it finish on a full disk, and a lost peer can give every waiting promise an error at once. A smaller reserve needs smaller stored errors, or a weaker promise. |
