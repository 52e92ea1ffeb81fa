# The figures of 0.3.0 and before

Every figure is with real syncs, TLS, fuel limits and WebAssembly vats, on default settings, with every answer
checked. IDs were in time order, which costs less than the random ones that the benchmarks now use. A **miss** is a figure that does not reach its target. The [journal](speed.md) has the profiles.

The same code runs up to three times as fast on one of these machines as on another, and on one of them it varied by
nearly twice within an hour. So compare within a column. Figures are of commit `48e596c` unless stated. Those on 8 cores
and on many machines are of `7f70f95`.

| Machine | What it is |
|---|---|
| **Zen 5** | An otherwise idle VM with 32 cores, ext4 on one virtual disk, and a sync p99 of about 0.7 ms |
| **Slow Zen 5** | One of those in a spell when Cap'n Proto, too, ran at little over half its speed. Commit `18481fb`, or for a backlog or storm `4f593e6`. |
| **Zen 3** | The first with a slower processor |
| **8 cores** | Otherwise idle Zen 5 VMs with 8 cores. The targets assume 32. |

Several numbers in a cell are separate runs. Commands are `vatkeep-lab bench …` unless they start with `drill`.

## Calls and settlements

`pair --seconds 5` and `settle --seconds 6 --overload-s 4`, in turn with Cap'n Proto. A call carries 128
bytes each way, changes the callee's state, and is awaited by a suspended call of its own. Swaps are over three
kernels and a million accounts, Zipf 0.99, each under an idempotency key and with no memo.

| Figure | Target | Zen 5 | Slow Zen 5 | Zen 3 (`5b69efc`) |
|---|---|---|---|---|
| Cap'n Proto RPC 0.27 with 256 in flight, which is not its best, calls a second | | 136,000, 132,000, 135,000 | 76,000, 74,000, 83,000 | |
| `calls_per_s` | That rate; goal twice it | 405,000, 424,000, 410,000 | 294,000, 187,000, 183,000 | 129,000, 187,000, 203,000 |
| `settlements_per_s` | | 54,000, 64,900, 60,800 | 27,000, 25,800, 26,400 | 20,100, 19,400, 28,800 |
| `settlements_per_core_s` | 8,000; goal 16,000 | 14,700, 17,200, 16,200 | **miss:** 7,210, 6,940, 6,970 | **miss:** 5,600, 5,540, 7,770 |
| `lone_p50_ms` | | 1.33, 1.29, 1.31 | 3.9, 4.3, 4.4 | 3.6, 3.2, 2.5 |
| `floor_ratio` | 1.5 | **miss:** 1.64; 1.37, 1.39 | **miss:** 1.67, 1.72, 1.72 | **miss:** 1.99, 1.83, 1.79 |
| `overload_throughput_ratio`, at twice saturation | 0.9 | 1.21, 0.98; **miss:** 0.83 | 0.93, 0.96, 0.99 | 1.15; **miss:** 0.87, 0.896 |
| `overload_accepted_p99_ms` | | 450, 500, 660 | 590, 580, 630 | 970, 990, 1,280 |

Durable calls ran at 1.3 to 1.7 times Cap'n Proto's best rate (`5359b7c`, in turn). It does the same echo with no TLS and
nothing saved, and is fastest with Nagle's algorithm on and 2,048 calls in flight, as `pair` has. A ratio above 1 under overload is partly the machine's
speed changing between the two phases. The Zen 3's host was overloaded during its first run; the
[journal](speed.md#495d660-and-5b69efc) has the release before beside it, at 4,300 settlements a core-second.

The probe under `floor_ratio` makes a swap's five syncs and six hops in series, with one ledger. A real swap has two
ledgers, and so seven syncs on the one disk, which alone take a bare probe 1.06 to 1.24 times as long. The
[journal](waits.md) times each hop. Keeping off the core that takes the disk's interrupts seems to slow both the
probe and a lone call by about the same time, which [flatters](speed.md#against-version-010) this ratio and
`commit`'s `idle_ratio`.

Ten minutes at half of saturation (`--soak-s 600`) met the p99.9 of 20 ms on two of three fresh 8-core machines, at
`f310bb1`. Memory stayed at about 140 MiB; disk use grew steadily, as outcomes and statements are kept.

| Swaps a second | p50, p99, p99.9, ms |
|---|---|
| 14,700 | 5.6, 10, 13 |
| 16,200 | 5.8, 11, 15 |
| 12,000 | 8.8, 38; **miss:** 58 |

A build by `scripts/build-tuned` made 8% more settlements a core-second than a plain one with frame pointers, which themselves
cost a few percent (`b081dbe`; six runs each, side by side). Every other figure here is of a plain build.

| Durable peer, 3 s on 12 of the Zen 3's cores | Work | A second | Cores, with its client |
|---|---|---|---|
| PostgreSQL 15 | Inbox, balance and outbox in one transaction; 64 clients; no relay | 27,000, 29,600, 29,400 | 9.1 |
| NATS JetStream 2.10, synced | Publish and consume on one stream, 512 in flight | 2,300, 2,500, 2,200 | 0.6 |
| NATS JetStream 2.10, unsynced | The same | 51,000, 54,000, 54,000 | 2.4 |

These ran beside commit `b838a7d`. A swap needs at least seven of PostgreSQL's transactions, which bounds it at about
460 swaps a core-second.

## Three copies

Add `--copies 3`; Zen 5. CPU is over all nine processes.

| Figure | Target | Result |
|---|---|---|
| `calls_per_s` (`7f70f95`, on a slower Zen 5) | | 237,000 |
| `settlements_per_s`, and its share of one copy's median above | 60% | 56,900 (94%) |
| `settlements_per_core_s` | | 10,500 |
| `lone_p50_ms` | | 2.1 |
| `backlog --rtt-ms 40`: `settle_s` | 60 | 23.5; 42.0 on 8 cores |
| The same: `refill_s`, for a follower wiped while the outbox is full | | 10.2; 27.5 on 8 cores |
| The same: `bystander_ratio` | 2 | 1.9; **miss:** 3.8 on 8 cores |
| `storm`: `reconcile_s` | 10 | 1.02 |
| The same: `needless_elections` | 0 | 0 |
| The same: `bystander_ratio`, with 909 processes on one disk | 2 | **miss:** 2.8, in the reconnect |
| The same: `idle_cpu_pct`, of the hub's three copies together | 1 for one copy | **miss:** 1.9 |

`storm --copies 3` needs about 16 GB of disk, and plants no differences.

## Group commit

`commit`.

| Figure | Target | Zen 5 | Slow Zen 5 |
|---|---|---|---|
| `cranks_per_sync` | 100 | 796 | 351 |
| `slow_disk_ratio`, with 5 ms added to each sync | 0.7 | 0.88 | 0.99 |
| `idle_ratio` | 1.5 | 1.09 | 1.27 |
| `early_outputs`, of over 40,000 seen across 200 power losses | 0 | 0 | 0 |

## A backlog

6 million awaited calls of 128 bytes, a crash while they wait, and then a drain with ten more cuts and 5,000 new calls a
second. These figures are an echo vat's. As many reserves of the shipped escrow took 3.3 times as long: 88 s beside the
echo vat's 27 (`5359b7c`), a **miss** of the 60 s.

| Figure | Target | Zen 5 | Slow Zen 5 | Zen 3 (`7f70f95`) | 8 cores |
|---|---|---|---|---|---|
| `settle_s` | 45; goal 20; the promise is 60 | 16.7 | 25.4 | 43.2 | 28.1, 24.9 |
| `max_rss_mib` | 256 | 130 | 117 | 128 | 133, 131 |
| `disk_bytes_per_entry` | 512 | 304 | 310 | | 313, 309 |
| `restart_s` | 2 | 0.07 | 0.11 | | 0.04, 0.06 |
| `wire_ratio` | 1.1 | 1.02 | 1.02 | 1.02 | 1.02, 1.02 |
| `bystander_ratio` (`bystander_extra_ms`) | 2 (or 5) | 1.37 (1.0) | 1.39 (2.0) | 1.74 (5.4) | **miss:** 7.7 (22), in the fill; 1.43 (1.8) |

The drain is bound by the sender's one thread, so the 60 s depend on its speed: for 8 million entries it must settle
135,000 a second. The store's file does not shrink afterwards; a later backlog of a million calls reused the space
and added nothing.

| Variant | Machine | `settle_s` | `max_rss_mib` | `wire_ratio` | Bystanders' p99, ms: calm, worst |
|---|---|---|---|---|---|
| `--calls 600000` | 8 cores | 3.0 | 114 | 1.05 | 5.4, 7.1 |
| `--fill-per-s 5000`, 20 minutes | Zen 5 (`bba57eb`) | 16.4 | 117 | 1.02 | 2.7, 3.9 |
| `--calls 8100000`; 100,000 are refused | Zen 5 (`94e1a59`) | 20.4 | 134 | 1.02 | 2.3, 3.2 |
| The same with `--peers 300` | Zen 5 | 27.8 | 210 | 1.03 | 2.7, 4.4 |
| | Slow Zen 5 | 51.0 | 196 | 1.03 | **miss:** 5.4, 19 |
| | Zen 3 (`5b69efc`) | 59.1, 57.0; **miss:** a run on an overloaded host was cut off | 191 | 1.04 | **miss:** 7 to 11, 25 |
| `--calls 5000 --bytes 1000000`; 4,294 fit | Zen 5 (`bba57eb`) | 8.0 | 197 | 1.00 | **miss:** 2.3, 15 |
| The same with `--new-per-s 10` | Slow Zen 5 | 11.6 | 199 | 1.00 | **miss:** 5.5, 18 |
| `--calls 9000000 --peers 4 --inbound` | Zen 5 (`94e1a59`) | 11.0; the small one 0.19 | 116 | 1.02 | 2.4, 5.4 |

On 8 cores these variants settled in 19 to 42 s, but most **missed** the bystanders' limit: the 20 minutes had a p99 of 76 ms.
With 1 MB calls the new calls are 1 MB too, and saturate the disk; but the drain alone also slows the bystanders.
A kernel that expects a drain to take over 45 s gives up its other calls' promptness for it.

## A storm

`storm`: a hub with 300 peers and 40,000 references with each.

| Figure | Target | Zen 5 | Slow Zen 5 |
|---|---|---|---|
| `resume_s` | 2 | 0.35 | 0.46 |
| `reconcile_s` | 5 | 0.43 | 0.61 |
| `audit_s`, 12 million entries | 30 | 1.4 | 2.5 |
| `repair_s`, differences planted in 30 tables | | 3.6 | 5.6 |
| `restart_s` | 2 | 0.04 | 0.11 |
| `sweep_s` | 45 | 11.8 | 29.3 |
| `max_rss_mib` | 512 | 200 | 187 |
| `idle_cpu_pct`, after the seconds in which peers first trace their new imports | 1 | 0.45 | **miss:** 1.04 |
| `bystander_ratio` (`bystander_extra_ms`) | 2 (or 5) | 2.1 (3.2): met by the 5 ms | **miss:** 4.7 (19), in the reconnect |
| The same with `--crowded` | | **miss:** 10.6 (33) | |

On the Zen 5 the bystanders' p99 was 3.0 ms before, 5.1 in the reconnect, 6.2 in the interrupted one, 4.3 in the audit, 5.4 in the
repairs and 4.4 in the sweep.

During the repairs all 300 peers call the hub in a loop, 8,700 times a second. For that phase alone the peers stand for
other machines: they get half of the cores, and each of their syncs is a wait of 0.2 ms that does not reach the disk. The
hub, the bystanders' ledgers and the clients keep real syncs and the other half. `--crowded` leaves them all on one disk
and the same cores, where they made 5,200 calls a second, and a bare probe's p99 also went from 2.9 to 24 ms.

## Drops and cycles

On 8 cores.

| Figure | Target | Result |
|---|---|---|
| `drops`: `drops_per_s`, of 25,000 offered | 20,000 | 25,000 |
| `drops`: memory, and disk, in the second and last thirds, MiB | level | 66 to 64, 64 to 64 |
| `cycles`: `collect_s`, 100,000 cycles over two to five kernels | 60 | 7.2 |

Looking for cycles costs `settle` 1.0% of its settlements per core-second (standard error 2.2; the target is under 5%).
That is from 40 runs each of version 0.1.0, in turn on twenty 8-core machines, with and without
[a patch](alternatives/no-suspects.patch) under which nothing is ever suspected.

## Features, small and large

`features` on 8 cores, in milliseconds. *Growth* is a unit's cost at the full size over its cost at a tenth.

| Feature, at full size | A thousandth | A tenth | Full | Growth |
|---|---|---|---|---|
| 1 MiB echoed over the stream | 0.5 | 1.2 | 8.2 | 0.68 |
| 1 MiB echoed over plain HTTP | 0.4 | 0.9 | 6.5 | 0.68 |
| 1 MiB echoed through a second kernel | 0.9 | 3.4 | 18 | 0.54 |
| 100,000 plain HTTP calls, 64 at a time | 27 | 388 | 3,558 | 0.92 |
| 10,000 references to a client and back | 0.7 | 3.2 | 24 | 0.74 |
| 10,000 references from a peer and back | 2.4 | 6.0 | 38 | 0.63 |
| A settlement of 1,000 legs | 4.9 | 8.2 | 17 | 0.21 |
| A loop of 100,000 awaits | 1.7 | 39 | 380 | 0.98 |
| A million timers, set and fired | 28 | 481 | 4,985 | 1.04 |
| 10 million objects in one vat | 14 | 1,303 | 17,443 | 1.34 |

No kernel passed 183 MiB.

## Workloads on one machine

`drill workloads/NAME.toml`. None broke an invariant or refused a swap. Waits are the bystanders'.

| Workload | Machine | p50, ms | p99, ms | p99.9, ms | Limits |
|---|---|---|---|---|---|
| `main`: 12 kernels, 50,000 sends a second | Zen 5 | 3.5 | 5.5 | 16 | 15 and 40: met |
| | Slow Zen 5 | 6.7 to 8.5 | 14.2, 14.1, 15.3, 11.0 | 18, 17, 20, 14 | Met, but for a **miss** beside a compiler |
| | Zen 3 (`7f70f95`) | | 13, 24, 23 | 35, 33, 89 | Two **misses** of the p99, and one of the p99.9 |
| | Zen 3 (`5b69efc`) | 8.8, 8.1 | 14.0, 12.5 | 17, 16 | Met twice; a **miss** of 2.5 s while the host was overloaded |
| `faults` | Zen 5 | 8.1 | 20 | 23 | All met: recovery 1.1 s, restart 0.08 s |
| | Slow Zen 5 (`f310bb1`) | 12 | 30 | 34 | All met |
| `faults --copies 3` | Zen 5 | 21 | 57 | 70 | All met; the limit on p99 is 60 |
| `lost-machines`: three copies | Zen 5 | 8.4 | 20 | 26 | All met: recovery 0.28 s, the longest wait 1.42 s |
| | Slow Zen 5 (`f310bb1`) | 14 | 35 | 46 | All met |
| `release-storm` | Zen 5 (`7f70f95`) | 4.5 | 54 | 69 | |
| `drop-storm` | Zen 5 | 4.1 | 16 | 42 | |
| `peak`: 600 kernels, 300 s | Zen 5 | 15 | 97 | 334 | All met, once widened for the sync p99 of 42 ms that 600 writers give this disk |
| `peak` with 1,000 kernels, 300 s | Zen 3 (`7f70f95`) | 136 | 307 | 360 | All met, at a sync p99 of 60 ms |

`vatkeep up --kernels 1000` was ready in 6.2 s on a busy machine (version 0.1.0). An idle kernel with no vats takes 17 MiB
and is never woken. The one that compiles a module for the others idles at 26 to 28 MiB; the limit is 32.

## Workloads on many machines

`drill workloads/cluster-peak.toml --hosts … --index … --start …` with 600 kernels, one run each. The machines were VMs
at least 2 ms apart. None broke an invariant or refused a swap.

| Machines | Load | Sends a second | p50, p99, p99.9, ms | Cores used |
|---|---|---|---|---|
| 600, one kernel each: 20 of 4 cores and 580 of 1 (`8a86c1d`) | The peak, 20 s | 50,110 | 7.5, 25, 45 | |
| 60: 6 of 8 cores and 54 of 4 | The peak, 60 s; the limit on p99 is 50 | 50,165 | 7.6, 37, 64 | 14 |
| The same | Twice the peak, 30 s | 100,285 | 11, 66, 125 | 23 |
| The same, with three copies and 40 ms between two sites; one machine loses power and another is destroyed | The peak, 40 s | 48,989 | 41, 168, 2,021; the longest wait 2.11 s | 34 |

This workload's clients try again only after 2 s, which is the likely reason for the longest waits in the last run.

At `09ba646`, `lost-machines.toml`'s load ran for 60 s on six machines of 8 cores, with three copies. One machine lost power,
then all six at once, and then one was destroyed. The history of 459,470 operations passed the checker, with none refused or in doubt.
