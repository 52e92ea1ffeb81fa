# What an entry costs the kernel

## The problem

Six million of the shipped ledger's calls took 72 s to settle, where the promise is 60 and the target 20. The ledger's
thread was full, and the sender's nearly. The vats' own code was under a sixth of either.

## Measuring

Each change ran beside the build before it, at the same time, in `vatkeep-lab bench backlog --load payments` with 1.5 or 2
million entries. The figure is the ledger thread's samples under `perf`. The machine was a Zen 5 at a load of 40 to 100,
where one miss that went to memory cost about 600 ns, so these overweigh misses. Each is a single run, and the other threads
of two such runs differ by up to 4%.

| Change | Ledger's CPU, s | |
|---|---|---|
| Empty ranges, and one look-up for each map write | 33.8 to 31.0 | Kept |
| No promise for a call that returns an object; entries by reference; eviction's index updates in one loop | 22.8 to 21.0 | Kept |
| Huge pages for the whole heap | 23.5 to 22.4, for 36 MiB more | Not kept, [as before](memory.md) |
| Uses in a row's first epoch do not keep it past its checkpoint | 12.1 to 12.3 | Nothing, alone |
| That, a ring long enough for an epoch's serial numbers, and a draft that remembers its last object | 16.5 to 15.7; 20.3 to 19.4 | The last two kept |

The earlier eviction took the longest wait in `a_kernel_held_up_by_checkpoints_soon_refuses_lasting_overload` to 5,074 ms, past its
5,000, and had shown no gain alone. Without it, one more run gave 18.3 to 14.9, but the other threads differed as much.

**Empty ranges.** A ledger numbers its holds and its statement, and a peer its questions. Each new key was absent, and
showing that took a filter in every run and a descent of the tree: 14% of the thread, with the one random key. Now, after
eight absent keys in ascending order, the table asks the store where the next row or tombstone is, and takes the range up
to there for empty. Eviction moves the range's start. A scan would have answered the same question, but may pass any number
of tombstones. Keys that share a random prefix and ascend within it reached eight by chance, so the count doubles at each asking.

**Map writes.** A draft's writes were a B-tree of 150-byte entries, and each was looked up to probe it and again to apply it.
They are now a list, and the probe notes the row's place.

**Answers.** A peer may send calls to a result until it says `Finish`. In a backlog that comes millions of entries later, so
each reserve left a settled promise to be logged, checkpointed, evicted and read again. The question now leads to the object.

## Wrong guesses

- **That the probes for cold rows cost 15%.** They have that share of the profile, but only because they touch each row first.
  The look-up that follows is mostly of the row found last, which needs no hashing. Skipping them would save about 3%, by estimate.
- **That cranks should share their fixed costs.** Entering the sandbox and resetting its memory are 3 to 4% of the thread, and
  a batch of cranks would still need a way to undo one. Not built.
- **That the kernel had made swaps slower.** With 0.3.0's modules, `bench settle` gives 5,697 swaps a core-second beside
  0.3.0's own 5,781. With the modules of `3cd9801` it gives 5,089. All three ran at once.

## Where it stands

On an idle 32-core Zen 3, the slowest kind that was available, at `7c10eb9`. The first two rows are in turn with `5359b7c`.

| | `5359b7c` | `7c10eb9` |
|---|---|---|
| `bench pair --seconds 4`, thousand calls a second | 205, 169, 215 | 171, 176, 156 |
| `bench settle --seconds 6 --accounts 100000`, thousand swaps a second | 30.6, 22.6, 24.5 | 20.8, 14.2, 18.4 |
| `bench backlog --load payments`, `settle_s` | | 64.8 |
| `bench backlog --load echo`, `settle_s` | | 44.4 |

So the target is missed, and on that machine the promise was too, which is why the default limit is now five million.

What is left of the ledger's thread is flat: the vat's code 17%, its calls to the host 24% (a third of that is asking the store about
one random key), applying the draft 15%, eviction 5%, sockets 4%, sealing 4%. Halving it takes a second thread that owns a vat's
maps as well as its code, since those are over half together. That is sharding by vat, and it was not built.

Sending each `Finish` and `Drop` ahead of the backlog would let a hold's rows die in the epoch that made them. It would shorten the
tidying after a drain, but put that work inside it, and it needs a new protocol. Not built.

## Beside others

Cap'n Proto at its best setting and `bench pair`, in turn on the busy Zen 5: 82, 98 and 90 thousand calls a second against 139, 135 and 140.
That is 1.4 to 1.7 times, where the target is 2.

TigerBeetle 0.17 (commit `52ad553`) with intent and closing records, and `bench settle --seconds 6 --accounts 100000`, in turn there with 3,072
swaps in flight: 66, 69 and 74 µs of the servers' CPU a swap, against 144, 156 and 155. The target was to match it, and Vatkeep takes 2.1 to 2.3
times as much. TigerBeetle has no TLS or sandbox, and its coordinator's 4 to 5 µs are not counted.
