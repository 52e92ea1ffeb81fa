# A hub with 300 peers and 12 million references

The first full run of `bench storm` met every target for the hub itself, on a busy machine: resume 0.54 s, reconcile
0.66 s, audit 3.3 s, restart 0.15 s, sweep 30 s, 361 MiB. Running digests mean that a reconnect rereads nothing, and an
ended incarnation is cut off in one step. No other way to reconcile was built. The trouble was all in what the storm
did to everyone else, and in one regression.

## Bystanders

| Step | Audit | Repairs | Sweep | Conditions |
|---|---|---|---|---|
| Equal turns for every source | 3.1 s | 8.2 s | 0.72 s | Full size; busy machine, 94 ms when calm |
| The same | 739 ms | 2,044 ms | 200 ms | A fifth; busy, 27 ms |
| [Classes](scheduling.md) | 503 ms | 885 ms | 44 ms | A fifth; busy, 69 ms |
| An audit takes 8 connected pairs at a time | 39 ms | 1,930 ms | 45 ms | 60 peers; busy, 52 ms |
| Jobs priced above clients, and the search for a missing import charged for its rows | 11 ms | 37 ms | 21 ms | Full size; idle, 6.7 ms |

These are p99s, and only the last row is free of noise. It is still a miss: the target is twice the calm figure.

Classes alone did little for the audit, because a pair's calls wait behind that pair's comparison, which waits behind
those of all the other pairs. The staggered audit still takes only 2 to 4 s. Peers that are away all start at once, so
that none of them holds a place.

The repairs' 1.9 s had no long turn and no stall behind it, which a log of every turn over 4 ms showed. The search
through all objects was estimated at 51 µs for 1,024 rows, several times too little, and clients' time was priced at
four. A scheduler that runs on estimates is only as fair as the worst of them.

## The hub's thread, or the machine?

A log of every long turn, step and sync on the hub and on a bystander's ledger showed two different causes.

**The sweep was the hub's own fault.** Few syncs were slow, yet over a third of all swaps took more than 8 ms. A kernel
with a job is never idle, so each of a swap's three visits waited for the end of a 1 ms batch, and before that for a
step of 256 rows, about 0.5 ms. A batch now ends as soon as only jobs are left ([scheduling](scheduling.md)), and a step
is 32 rows. A job keeps its place for 64 steps: taking 300 jobs in turn would make each step find its leaves again.

**The repairs are the disk's.** The hub's thread was clean, and its syncs took 5 ms, as did the ledger's. All through
that phase the 300 peers call the hub in a closed loop, at two syncs each a call, on the disk that they share with it.
`--probe` times a swap's five syncs and six hops beside the benchmark, with no kernel. On an idle Zen 3, p99 in ms:

| | Calm | Reconnect | Interrupted | Audit | Repairs | Sweep |
|---|---|---|---|---|---|---|
| Bystanders, before (another such machine) | 7.2 | 14.8 | | 10.4 | 39.7 | 21.0 |
| Bystanders, after | 6.3 | 9.6 | 11.9 | 6.9 | 43.8 | 11.0 |
| The bare probe | 3.3 | 4.1 | 8.8 | 3.6 | 29.3 | 9.3 |

The limit there is 12.6, and the probe alone is over twice that, so no kernel could meet it on one disk. The sweep took
25 s, against 32 before.

## Taking the peers off the hub's machine

So the repairs timed the machine, and hid whatever the hub itself added. Fewer callers passed (8.2 ms with 30), but that
is a lighter load, and was taken out again. Instead the peers were given what they would really have, a step at a time.
Single runs on a Zen 5, p99 in ms. The first two rows had 20 cores and other work beside them, and the last three had half
of the references.

| During the repairs, the peers have | Calm | Bystanders | Bare probe | Calls a second |
|---|---|---|---|---|
| The hub's disk and cores | 4.4 | 30.0 | 21.5 | |
| Stand-in disks | 3.7 | 12.6 | 6.1 | 7,600 |
| The same, on an idle machine | 3.0 | 10.7 | 4.0 | 7,200 |
| **Stand-in disks, and cores of their own** | 3.4 | 7.1 | 2.7 | 7,200 |
| The same, and the hub has a second writer | 3.9 | 8.2 | 2.3 | 7,000 |

With the disk out of the way, the guess was the hub's socket writes. A trace showed up to 1.9 ms of them in one turn, since
a kernel with nothing to run writes for itself. [A patch](alternatives/crowd-writer.patch) hands the links that are seldom
used to a thread of their own. It gained nothing, here or in four shorter runs (9.4 and 10.4 with it, 11.5 and 9.9 without).
The rest of that trace had the answer: the hub was mostly asleep, while the *ledgers* waited 2 to 3 ms for a core among 300
processes that had all just been woken.

The benchmark now does what the fourth row did, and `--crowded` what the first did. The hub has half of the cores and takes
more calls than before. [The independent check](independent-check.md#the-storm-benchmarks-repairs) judged the change.

## A regression that only the full size showed

A rewrite of the row cache took the hub's peak from 361 MiB to 3,079, all of it during set-up. The cache was swept by
a fixed amount for each slice of work, but a crank that takes 1,000 references overruns a slice several times over. The
sweep now follows the work done in the last slice, at twice the rate: 263 MiB. The small version in the tests checks
answers, not memory, and could not have caught it.

## The idle hub

Straight after set-up the hub used 21% of a core. Every new import is a suspect once; each peer paces its own traces,
but 300 of them add up at the hub. That lasts 9 to 14 s, so the benchmark now waits for it and reports it as
`first_look_s`. The hub's own 5.9 million suspects are still being worked through when `idle_cpu_pct` is measured, at
0.5 to 0.8%.

## Planting differences

No running kernel can be told to damage itself. The benchmark stops 30 peers, boots each store in its own process,
removes or adds one export, and starts them again. The running digest is kept true, so the reconnect finds it.

## With three copies

It needs 29 GB, and nothing leaks: each of 900 peers' copies has 28 MB, of which 16 are its reserve against a full disk, 8 its log and 4 its rows. The reserve is as large as the rows and the log's next segments, by design. Each copy of the hub has 1.3 GB.

It has now been run to its end once, on 32 cores with the stores in memory, and every answer was right. The machine's host took up to 13 of the cores during the second to fourth rows.

| | Seconds | Its limit | Bystanders' p99, ms |
|---|---|---|---|
| Calm | | | 7 |
| Until all are answered; reconciled | 0.4; 1.7 | 2; 10 | 42 |
| The same, interrupted | 3.3 | | 206 |
| Audit | 5.3 | 30 | 53 |
| Restart | 0.5 | 2 | |
| Sweep | **158** | 45 | 129 |

So nothing stalls live traffic for seconds once the disk is not shared, but the limit of twice the calm figure is missed. So are those on the idle hub (2.9% of a core) and on needless elections (6, all at peers).

The sweep left most cores idle. With 40 peers it took 9.4 s, which makes 70 for 300 on the hub's one thread. By reckoning the rest is the canvass: the hub's links have closed as idle by then, and it spreads its dials over 250 ms for each member, or 75 s.
With 150 peers and few references, the links were still open and it all took 2.3 s. Only the release of garbage waits for that, so it was left.

The hub's restart [dropped the swaps that were open](bugs/restart-of-all-copies-was-unmeasured.md), if another copy then led, and that failed the benchmark.

Most of the wait in the sweep was [a canvass that began again and again](bugs/sweeps-began-the-canvass-again-and-again.md). With 150 peers of one copy and 4,000 references, mending that took the sweep from 28 s to 7, the bystanders' p99
from 2,081 ms to 362, and a peer's entries from 2,175 to 236. The machine was quieter in the second run. New incarnations still link to every member, and those syncs share the hub's disk.

## At `c3520c9`

One full run on a Zen 5 missed four limits: the sweep took 58 s, bystanders' p99 was 59 ms during it and 19 to 29 in the other phases against 6.9, the idle hub
took 7.3% of a core, and its peak was 640 MiB. 0.3.0 was not run beside it at this size.

At 30 peers, with both on one machine, the sweep took 2.3 s against 0.3.0's 1.7. A step of a job now scans its rows twice, once as a probe and once to change them, and in a profile
the two scans were nearly all of the job. Keeping the probe's result was not built. The idle CPU and the memory were not traced. The caches' budget and the background check of new pages are the suspects.
