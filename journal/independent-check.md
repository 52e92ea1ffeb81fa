# The independent check

The simulator and the drill were written beside the kernel, from the same understanding of it. This check was written
afterwards, by a model that wrote none of the product, from the contract and the manual. It has two halves: reading the
code for ways that a promise could break, and `crates/witness`, which tests each promise on real processes.

## The promises that were listed

[Guarantees](../docs/guarantees.md) is the list. It comes from the contract's eight promises, its table of open
promises and its rules for lost disks, and from what the manual adds: keys and line order (`clients.md`), the four
promises of three copies (`copies.md`), rollback, replay and watches (`writing-vats.md`), backups and full disks
(`storage.md`, `operations.md`), and the example escrow's README. `vatkeep-witness --all` prints each claim as it is
tested.

Left to other tests, because a client cannot stage them: clock jumps, flipped bits, a peer that sends nonsense, and
memory limits. Speed is left to the benchmarks, including the 60 s at a backlog of 8 million.

## How it judges

The hard part is knowing the truth without asking the kernel. Three ways were considered; only the last was built.

| Way | Why not |
|---|---|
| Compare with a model of the kernel | A second kernel, likely to repeat the first one's misreadings |
| A fixed operation for each promise | Misses combinations, such as a failing one-way send on a promise whose relay restarts |
| Random plans, and diaries | |

A client sends a tree of calls that says how each one must end. The vat acts it out, and writes a line in the same crank
as each run, send, refusal and outcome. The judge needs no model: it knows the plan, and checks that everything anyone
was told agrees with the diaries. Each run draws a nonce and returns it, so an answer that left early and was then
erased does not match the second run.

A wiped kernel takes its diary with it, which would excuse almost anything. So it is cut off first, read, and only then
wiped. "Did not run" is therefore checked against lost incarnations too.

## What it found

| Finding | Found by | Result |
|---|---|---|
| An escrow restored from a backup refunded a settlement that it had committed in the lost history, and released a leg in its own kernel | reading | Fixed: vats can read their incarnation, and the escrow lists every leg undecided. Story `a_restored_escrow`. |
| With 300,000 calls rightly waiting, a new promise cycle was not rejected in 60 s. Waiters were traced oldest first, with long rests. | reading, then story `a_cycle_in_a_crowd` | Fixed: new waits are traced first |
| A promise that was already due for `Overdue` or `PeerRestarted` became `Abandoned` if its vat dropped the resolver first | reading | Fixed |
| Reusing a settlement's ID with the same accounts and amounts at other ledgers was answered `committed` | reading | Fixed: the escrow compares fingerprints of the ledgers |
| A promise cycle is not found while its tracer cannot reach every kernel on it directly, though every link that it waits on is up | reviewing a change to the simulator, then story `a_cycle_beside_a_cut` | Fixed: traces are relayed along the cycle. The change had hidden this by retiring a kernel everywhere before the closing checks, and was narrowed. |
| An arbiter's deal whose ID had already been used at the escrow showed its seller that other settlement as funded | reading | Fixed: each deal has a settlement ID that no one else can take |
| The manual said that `first` gives the first promise to settle, and did not say that a watch keeps its watcher alive | reading | Corrected |

The storms found nothing wrong with the product. Two early failures were the check's own mistakes: a new actor was
called before it had met the others, and a story imaged an "old incarnation" while it still ran, so that it was fenced
instead of refused.

One wrong guess: the judge at first excused unequal references after a lost disk. Once the kernel kept the names of
broken references, the excuse was removed, and the storms still passed.

## Can it fail?

`tests/witness/doctored.rs` makes one change at a time to the record of a sound run, and requires a named claim to
break. Each bug in `planted/` was also built into the kernels and run with `storm crashes --strikes 30`: the two about
syncs at dcac732, and the rest at e280834.

| Planted bug | Caught as |
|---|---|
| accept a duplicate | 126 of 19,981 calls ran twice |
| skip a rollback | 3,817 lines from cranks that had failed |
| honour a stale drop | 138 of 8,397 passed references reached nothing |
| skip the second pass | garbage was left; no live object was seen to be lost |
| release before sync; acknowledge before sync | a kernel that had lost no disk was fenced |
| discard on giving up | the storm could not finish; in `a_cut_past_the_real_deadlines`, a call never settled |

The last three stop the storm before there is a record to judge.

## Results

While the product was still changing, 74 storms of 40 faults each held, at 400 or 600 requests a second. Three more, all
`storm copies --seed 44`, did not finish. Two said that the machine's disk was full. The third ran minutes later, and its
reason was lost with the rest of its output, so it is unexplained. That seed then held 8 times, and 15 other seeds of
that storm held.

The last runs were of the whole check, `cargo run --release -p vatkeep-witness -- --seed N`, which tests 115 claims.
Each took four minutes on a shared 32-core machine, and each passed all 17 stories and all three storms.

| Commit | Seed | Faults | Requests | Checks in `crashes` | in `losses` | in `copies` | Broken |
|---|---|---|---|---|---|---|---|
| 09a20e6 | 1 | 120 | 64,093 | 553,582 | 464,486 | 576,231 | 0 |
| 09a20e6 | 2 | 120 | 67,569 | 582,495 | 474,929 | 616,340 | 0 |
| 09a20e6 | 3 | 120 | 61,488 | 546,012 | 454,547 | 585,541 | 0 |
| 43bef05 | 4 | 120 | 62,115 | 546,230 | 385,405 | 612,111 | 0 |
| 43bef05 | 5 | 120 | 64,566 | 524,398 | 470,999 | 634,076 | 0 |
