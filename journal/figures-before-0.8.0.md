# Figures from before 0.8.0

But for [batches](#batches) and [payments by name](#payments-by-name), these are the figures of 0.6.0. Each is with real syncs, TLS, fuel limits and WebAssembly vats, on default settings, with random IDs and every answer
checked. Commands are `vatkeep-lab …`. A **miss** does not reach its target. Numbers with commas between them are separate runs, in order.

The machines are virtual, with 32 AMD EPYC cores, 128 GiB and ext4 on one disk. They ran nothing else, but their hosts had other tenants.
**A star (\*) marks a run on a starved host:** its cores waited 20 s or more for the host's, in all. The journal compares them with [earlier versions](figures-0.6.0.md), and with [the fixes of 0.7.0](costs-0.7.0.md).

## Batches

`e7461f72` and 0.7.0 ran in turn, three times, by `taskset -c 8-11 vatkeep-lab bench settle --seconds 6 --overload-s 0 --lone 100`. Each used its own client, and the later one is cheaper.

| | 0.7.0 | `e7461f72` | Target |
|---|---|---|---|
| Thousand swaps a second | 36.5, 31.4, 27.7 | 68.0, 65.0, 57.9 | **Miss:** four times |
| Kernels' CPU for each, µs | 95, 105, 116 | 48, 48, 52 | **Miss:** a fifth |
| A lone swap's p50, ms | 4.0, 4.1, 5.7 | 4.7, 3.7, 5.2 | No slower |
| With `--copies 3`: thousands a second | 21.9, 18.2, 20.1 | 43.9, 43.5, 42.0 | **Miss:** three times |
| Their lone swap, ms | 4.1, 4.8, 4.7 | 5.2, 4.7, 4.7 | No slower |

Workloads ran on that commit and on `d63e5412`. No invariant broke. [The journal](batches-measured.md) has every run.

| Workload | `e7461f72` | `d63e5412` |
|---|---|---|
| `main.toml` | | **Miss, and worse than 0.7.0:** p99 of 38\* and 36 ms, against 25 and 27. A void run\* refused 23.9%. |
| `national-peak`\* | Passes: p99 of 102 ms | **Miss,** and void: 252 ms |
| `idle-step` | Passes: 146 ms\* | Passes: 94 ms |
| `busiest-member` | Passes: 66 ms | |
| `look-up-flood` | **Miss:** 4.3% refused\* | Passes: 144 ms |
| `bulk`\* | | **Miss,** and void: 1,335 ms |
| `far-bursts`\* | | **Miss,** and void: 17.6% refused |

## Payments by name

`6dca9109`\* and 0.7.0 ran in turn, three times. The first four rows are of `taskset -c 8-11 vatkeep-lab bench pay --seconds 6 --lone 100`. [The journal](pay-measured.md) has every run.

| | 0.7.0 | `6dca9109` | Target |
|---|---|---|---|
| Thousand payments a second | 5.3\*, 3.7\*, 6.5 | 25.2, 19.4, 36.8 | **Miss:** twelve times |
| Kernels' CPU for each, µs | 642, 914, 532 | 120, 155, 81 | |
| That, in swaps of the same version | 4.4, 6.4, 5.5 | 2.4, 2.2, 2.0 | At most 3.5 |
| A lone payment's p50, ms | 10.8, 14.0, 8.2 | 10.8, 13.9, 7.8 | No slower |
| Twelve banks that overload a hub of one core: thousands a second | | 2.3, 1.5, 1.7 | **Miss:** a full hub collapses, so the gain of more hubs is not shown |
| A payroll of 100,000 rows, s | | 17.0, 14.6, 16.1 | **Miss:** 10 |
| `main.toml`: p99, ms | 49, 46, 23 | 60, 461, 333 | **Miss, and worse than 0.7.0** |
| `national-by-name.toml`, once | | 31.5% refused | **Miss,** and void. It did not drain, and **the checker reported broken invariants** in books that were still moving. They have not been cleared. |

## Calls and settlements

These are of `89217346`. The host was busy in the first two rounds, and quiet in the third. `main.toml` is twelve kernels at 8,334 settlements a second, with no fault. None was refused.

| `drill workloads/main.toml` | Target | Result |
|---|---|---|
| p50, ms | | 11, 28\*, 11 |
| p99, ms | 7; the file's limit is 15 | **miss:** 27, 51\*, 17 |
| p99.9, ms | 40 | 38, 66\* (**miss**), 27 |
| `kernel_cpu_s` | A third of 0.5.0's 174 | **miss:** 194, 208\*, 185 |
| `setup_s` | 10 | 5.4, 6.4\*, 4.7 |
| With `--copies 3`: p50, ms | | 60\*, 43\*, 17 |
| Its p99, ms | 16 | **miss:** 106\*, 71\*, 26 |
| Its `kernel_cpu_s` | | 266\*, 277\*, 267 |

| Figure | Target | Result |
|---|---|---|
| `bench settle --seconds 2 --accounts 20000 --overload-s 0`: swaps a second | | 27,000, 32,300, 46,400 |
| For each second of CPU | 8,000 | 5,300 (**miss**), 6,000 (**miss**), 8,400 |
| `cranks_per_swap` | 2 | 1.17, 1.16, 1.13 |
| A lone swap's p50, ms | | 6.3, 4.7, 2.8 |
| That, over the bare probe's | 1.3 | **miss:** 3.0, 2.7, 2.2 |
| `bench pair --seconds 3`: thousand calls a second | Twice 0.5.0's 110, 146, 157 | **miss:** 95, 139, 141 |

## Load, cores and a failure

Each plot is one run of `89217346`. `scripts/plot measure NAME` makes [its data](../docs/plots), and `scripts/plot draw` draws them.

![The wait against load](../docs/plots/load.svg)

`load` offers the traffic of `national-peak.toml` for 6 s at each rate, on links of 8 ms. The p99 is 67 ms at 25,000 settlements a second, and 190 ms at 30,000.
Refusals begin at 35,000, and in [longer runs](#the-national-target-on-one-machine) at 30,000.

![One hub's rate against its cores](../docs/plots/cores.svg)

`cores` is `bench hub --cores N --references 400 --from 4000 --step-s 2 --no-ratio --collect-s 0`. Its 300 peers have a hundredth of the target's references. The run on two cores was cut short, and is left out.

| Cores | 1 | 4 | 8 | 16 | Target |
|---|---|---|---|---|---|
| `swaps_per_s`, with a p99 within 100 ms | 6,000 | 17,000 | 18,900 | 25,100 | **Misses** both: 100,000 on 16, and four times one core's on 8 |
| `peak_swaps_per_s` | 13,800 | 22,400 | 40,000 | 41,500 | |
| `cpu_us_per_swap` | 110 | 206 | 250 | 361 | |
| `max_rss_mib` | 252 | 278 | 419 | 424 | |

![Waits through a burst, and then the loss of a site](../docs/plots/failure.svg)

`failure` is the starred run of `busiest-member` below. Its burst lasts from 11 to 31 s, and the leaders' site loses power at 41.5 s.

## Workloads

Each is one run of `drill workloads/NAME.toml`, at `da2df4c6` unless a commit is named. The [files](../workloads) hold the limits. No invariant broke in any run.
Waits are in ms, and are those of operations that no fault touched. A refusal counts as an infinite wait. A *void* run's generator was late, so its waits prove nothing.

### The national target on one machine

The target is 30,000 settlements a second with bursts of 60,000, a p99 of 250 ms, a p99.9 of 1 s, no wait over 5 s and no refusal. **It is missed:** the busiest escrow's
kernel [fills its thread](finishing-first.md#what-still-fails).

| Workload | Load | p50 | p99 | Verdict |
|---|---|---|---|---|
| `busiest-member`\*, at `89217346` | 24,000 legs a second at one ledger in three sites. A site is then lost, at 12,000. | 162 | Infinite | **Miss:** 6.7% refused, all before the site is lost. The p99 on two sites is 222. |
| The same, on another machine, which was idle | | 43 | 58 | Passes |
| `idle-step`\* | From idle to 30,000 a second, for 8 s | 76 | 148 | Passes |
| `hot-account`, at `510e1094` | 20,000 a second, with half of the legs on one account | | 36 | Passes. |
| `national-peak`\* | 30,000 a second, and 60,000 for 30 s | 464 | Infinite | **Miss,** and void: 18% refused, some before the burst. About 40,000 a second commit in it. |
| `look-up-flood`\* | 30,000 a second, beside 10,000 look-ups | 178 | Infinite | **Miss:** 35% refused |
| `far-bursts` | Bursts of 60,000 a second, on links of 120 ms | 494 | Infinite | **Miss,** and void: 23% refused |
| `bulk`\* | 20,000 a second, beside 10,000 in batches | 54 | Infinite | **Miss,** and void: 2.1% of instant payments refused, and 53% of the batches' |
| `changing-members`\* | 30,000 a second, while keys and rosters change | 75 | 516 | **Miss:** that p99; a p99.9 of 2,108; 91 of 1.2 million refused; recovery in 3.1 s, not 2 |
| `returning-members`\* | 13,000 a second, while 300 members leave and return | 41 | Infinite | **Miss,** and void: 2.9% refused; recovery in 10.7 s, not 10 |

### Sites that fail

Four kernels take 2,000 settlements a second, with copies in three sites that are 4 and 30 ms apart. All pass, and nothing is refused.

| Workload | Failure | Calm p99 | p99 after the failure's first 4 or 5 s | Its limit | Longest wait, s; the limit is 5 |
|---|---|---|---|---|---|
| `lost-carrier` | Leaders reach their copies, but not their peers or clients | 43 | 68 | 250 | 2.1 |
| `lossy-site` | The leaders' site loses 5% of its packets | 46 | 72 | 250 | 1.1 |
| `dead-near-follower` | The near site loses power | 45 | 180 | 200 | 0.2 |
| `dead-site` | The leaders' site loses power | 43 | 183 | 250 | 1.2 |

### Other faults and loads

| Workload | p50 | p99 | Its limit | Verdict |
|---|---|---|---|---|
| `lost-machines` | 21 | 49.4 | 50 | Passes, barely. An earlier run missed. |
| `faults` | 14 | 35 | 60 | **Miss:** a restart takes 1.16 s, not 1 |
| `bursts` | 19 | 50 | 150 | **Miss:** a member takes 184 MiB, not 128 |
| `small-hub` | 21 | 37 | 60 | Passes. The cut of its hub has 15% refused, which the file allows. |
| `hub`\*, at `510e1094` | 179 | 396 | 60; 243 on that disk | **Miss:** that p99; a p99.9 of 3,329; recovery in 13.9 s, not 10. |
| `peak`\*, at `510e1094` | 842 | | 50 | **Miss:** 11.7% refused; a restart takes 4.9 s, not 2. Its 600 kernels use up the machine's CPU. |
| `lost-disks`, `power-cuts`, `full-outboxes`, `release-storm` and `drop-storm`, at `510e1094` | | | | Pass |

## Recovery, files and backups

Each is one run.

| Figure | Commit | Target | Result |
|---|---|---|---|
| `bench recover`: `reopened_s` of a ledger, and of an escrow | `da2df4c6` | 10 | 4.1 and 1.6 |
| Its bystanders' p99, over their calm one | | 2 | 1.7 |
| `bench file`: `items_per_s` | `da2df4c6` | 20,000 | 20,700 |
| Its bystanders' p99, over their calm one | | 2 | **miss:** 2.8, or 29 ms against 10 |
| `bench archive --copies 3`, on a store of 356 MB: share of CPU | `4341d55` | 5% | 3.1% |
| Its rise in p99 | | 5% | **miss:** 12% |
| Its worst lag, s | | 2 | 1.07 |
| Its backup, refill and restore, MB a second, beside a disk probe of 338 | | 169 | 587; 284; 327 |
| `bench peers`: the longest wait in a failover with 1,000 peers, ms | `4341d55` | 1,000 | **miss:** 1,027\* |

## TypeScript

`bench typescript --seconds 5`, at `89217346`. Every benchmark was slowest in the first round.

| Figure | Target | Result |
|---|---|---|
| `calls_per_s`: clients' calls that each await another kernel, on a core each | 15,000 | 10,500 (**miss**), 20,700, 19,300 |
| `fifty_modules_mib`: what fifty different modules add to an idle kernel's 30 MiB | 100 | 64, 64, 65 |
| `deploy_s`, once the engine is compiled | 0.5 | 0.025, 0.017, 0.020 |
| `first_deploy_s` | | 0.53, 0.40, 0.39 |
| `drain_s`: a full outbox, of about 160,000 payments | 60 | 34, 20, 22 |

## Client libraries

`scripts/test-clients bench`, in one run of `ba24b6f` on 32 AMD EPYC cores. Each is one process, with 2,000 calls open, or in Python 64 threads.

| | Target | Rust | TypeScript | Java | Python |
|---|---|---|---|---|---|
| Settlements a second | 20,000, but for Python | 24,100 | 22,800 | 24,400 | 1,400 |
| The longest wait of 16 callers when the leader is paused, ms | 1,000 | 105 | 96 | 115 | 128 |

## Against TigerBeetle

Saturated swaps with a million accounts and 3,072 in flight, for 6 s, with servers and clients on the same four cores of an idle machine. Each was run in turn, three times.
Vatkeep is `8921734`, by `taskset -c 8-11 vatkeep-lab bench settle --seconds 6 --overload-s 0 --lone 100`. TigerBeetle 0.17.9 makes the same swap over three clusters, with no TLS, sandbox or client hop.

| | TigerBeetle | Target | The README's build | `scripts/build-tuned` |
|---|---|---|---|---|
| Thousand swaps a second | 51, 55, 55 | Twice its | **miss:** 39, 28, 39 | **miss:** 32, 34, 48 |
| CPU for a swap, µs | 42, 39, 38 | No more | **miss:** 89, 120, 86 | **miss:** 105, 98, 72 |

## Many machines

**The national target is missed.** `cluster-busiest.toml` sends one ledger 24,000 legs a second, with each copy on its own machine of 8 cores, in sites 4 and 30 ms apart.
The leaders' site is then lost. Nothing may be refused, and the limit on p99 is 250 ms. Every invariant held. Each row is one run.

| Commit | Machines | Refused | After the loss |
|---|---|---|---|
| `5ed9c49` | 15 | **miss:** 2.8%, mostly before the loss | At the full rate within 2 s; **miss:** p99 of 2.4 s on two sites |
| `5ed9c49` | 15 slower ones; void | **miss:** 22% | **miss:** half the rate, until the load ended |
| `7372e96` | 24, with six escrows for three; void | **miss:** 0.7%, mostly before the loss | At the full rate within 2 s; **miss:** p99 of 2.3 s |

The escrows' kernels set the limit. [The journal](national-target.md) has every run.

A third of the national load is 10,000 a second, with a burst of 20,000. Each of these ran once with three copies, on 30 machines of 8 cores in three sites. Both had a late generator.

| Workload | Commit | Refused | Median wait |
|---|---|---|---|
| `cluster-third.toml`: 1,000 members | `33776bd7` | **miss:** 17% | **miss:** 0.8 s |
| `cluster-third-by-name.toml`: 333 banks and three hubs | `a1de898d` | **miss:** 65% | **miss:** 45 s. It never drained, so its books could not be checked. |

Small members' machines were full. `cluster-national.toml`, the whole target, has not been run. [The journal](national-on-many-machines.md) has the account.

## Not measured

None of these has a run of this version on an idle machine.

| Work | Target | What is known |
|---|---|---|
| `bench hub` with 40,000 references a peer | 100,000 swaps a second on 16 cores, and 60,000 with three copies on 8 each | A **miss** even with 400 references. Three copies held 13,700 in [a trial](cores.md). |
| `bench backlog --load payments` | 20 s, and at most 60 | A **miss** of 20: 37 and 38 s for the 3.1 million that it admitted |
| `bench backlog --load commits` | 60 s, and 256 MiB | On a busy machine, 20 s for the 525,000 settlements that it admitted. A **miss** of 413 MiB, with no budget set. |
| `bench members` | A change spreads to 1,000 kernels in 5 s | [The journal](charter.md) has trials. |
| `main.toml` in turn with 0.4.0 | Half of its p99 | The targets above are half of its earlier 14 and 33 ms. |
| `bench hub --hold-swaps` | Three times one core's rate on 8 | |
| A ledger of 100 million accounts | 30 µs for a cold leg | |
| The workloads `aged-store`, `overload` and `stranded-callers` | Their files' limits | |
| `bench aged`, `failover`, `storm`, `waiters`, `hog`, and the others that have no figure here | | The journal has [those of 0.4.0](figures-0.5.0.md). |

