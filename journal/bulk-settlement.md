# Books, files and backlogs

## The problem

Three kinds of bulk work missed their figures. Bystanders' p99 was 2.7 times calm in `bench recover`, and 5.0 times in `bench file`. `bench backlog --load commits` had never been seen to end.

*Idle* below is a 32-core Zen 3 with nothing else on it. *Busy* is a machine with a load of 20 to 150 on 32 cores, whose times are upper bounds.

## Recovery

A timeline put the whole miss in the ledger's book. A page of 100 tries is a walk with hardly a look-up, so it ran aside, and the hub's escrow took no payment meanwhile.
Each page also waited for its answer, as did each page of a report. No benchmark had shown that, since none had a long link.

| Change | Measured | Before | After |
|---|---|---|---|
| A book's pages have 25 legs, and leave each millisecond with up to 128 unanswered | Idle: bystanders' p99 over calm, during the book | 2.06, 1.87 | 1.04; 1.75 on a host that was short of processors |
| | Idle: `ledger_reopened_s` | 5.5, 6.1 | 4.1, 6.1 |
| | Busy, with `--rtt-ms 30` | 50 | 6.9 |
| Up to 32 pages of a report are asked for at once | Busy, with `--rtt-ms 30`: `escrow_reopened_s` | 28 | 2.8 |

Short pages were not tried alone, which would have taken four times the round trips. A ledger refuses the pages after one that it could not take. Without that, a test's account got its debits before the credit that covered them.

## Files

An item costs the escrow's kernel about 20 µs, and the bystanders already take half of its thread. So the thread is nine tenths full, and their median doubles as well as their tail.

| Modules | Machine | Items a second | Bystanders' p99 over calm |
|---|---|---|---|
| 50 items each 2 ms | Idle | 23,800, 24,300 | 3.3, 2.6 |
| A chunk sends its own reserves and ends | Idle | 24,400, 24,500 | 3.7, 4.1 |
| And 22 items each millisecond | Idle | 19,800, 20,200 | 2.2, 2.7 |
| 50 items each 2 ms, on a later kernel | Busy | 24,600, 22,000, 24,300 | 1.9, 2.3, 2.4 |
| **43 each 2 ms, which send their own messages, wake once for all answers and read each link once; parts are answered slowly** | Busy | 21,200, 20,200, 20,500 | 1.5, 1.6, 1.5 |

The last row's changes were not timed apart. Its calm p99 was 15 to 38 ms, against 14 to 23 in the row above and 10 when idle. That flatters the ratio, so the target is not shown to be met.

**Wrong guess:** that shorter cranks were the cure. With 22 items a chunk, an item took 47 µs on the busy machine where it had taken 36, since a chunk has six cranks and four messages.
Only one chunk begins in a commit group, so the rate also fell to 12,000. To try it again, set `CHUNK_ITEMS` and `GAP`.

## Three million settlements behind a cut

All are admitted, in about 180,000 messages. **The 60 s are missed.** On the busy machine they ended 274 s after the heal, and now after 166 and 153 s. The last run checked every settlement and balance.
Its kernel took 893 MiB, against a limit of 256. Those runs also differ by changes to the kernel.

| Change | By itself |
|---|---|
| A flight that had waited a second woke for each answer, queued its ends, and woke again to list its IDs. It read a try's row up to six times. It now gathers its answers for 50 ms, and sends its own ends. | 83,000 fuel to 74,000 for each settlement, at all three vats, where no end is late |
| The store follows [gets in key order](../crates/store/src/tree/trails.rs) past the runs' filters | Filters fell from 3.1% of the thread to 0.8% early in the drain. That run had half the backlog and the change above, so this is not its gain alone. |

The escrow's kernel's thread is the bound. Beside the bystanders it has about 14 µs for a settlement, and took about 40 with half the backlog. The ledgers' kernel took 25, so it would miss too. Both profiles are flat.

| What a settlement reads from the escrow's store | µs |
|---|---|
| Its idempotency key's row, which is random, once to probe and once to change | 7 |
| Its try, twice | 2.3 |
| Its resolver, that one's entry, and its promise | 1.4 |

`--load payments` uses the protocol of 0.5, which none of this touches. It took 67 s on the busy machine.

| Not built | Would save |
|---|---|
| End a key with no read, by keeping its call's tag with the promise | The 7 µs, for a new stored format |
| One row for all the tries of a message, at the escrow and at each ledger | Most rows. Only this could reach 14 µs, and it changes every rule of recovery and pruning. |

## What unused features cost

`cargo bench -p vatkeep-settlement -- 2 1`, against modules with controls, screening, `may_wait` and `id_per_payer` cut out of the payment's path. The sum of a lone swap's median cranks is 186,667 fuel with them and 186,133 without, or 0.3% more.
A bank or a hub costs nothing until it is deployed. From then on it reads every line or outcome, whoever made the payment, which was not measured.
