# The figures of 0.4.0 and 0.5.0

Every figure is with real syncs, TLS, fuel limits and WebAssembly vats, on default settings, with random IDs and every answer
checked. A **miss** does not reach its target. Several numbers in a cell are separate runs. Commands are `vatkeep-lab …`.

Figures are of 0.4.0 (`c3520c9`), but for the first section and the last. *Zen 3* and *Zen 5* are virtual machines with 32 AMD EPYC cores and ext4 on one disk. They ran nothing else unless
that is said, but their hosts had other tenants, which can double a time. The journal has what was not measured again: [at `1b78ace`](figures-1b78ace.md),
the hub's greatest rate, a 20-minute cut, the comparisons with Cap'n Proto, TigerBeetle and a bare probe, and an idle kernel's memory. All but the cut and the probe at 40 ms missed their targets.

## Version 0.5.0

The [fixes](bugs) of 0.5.0 cost speed. These are of `c4cb4bc`, in turn with `c20185c`, on 32 AMD EPYC cores. The loss has not been split among the
fixes. A swap takes a third more fuel, since the SDK checks what it writes. A single copy syncs twice for each group, and no sync runs on the kernel's thread.

| Figure | 0.4.0 | 0.5.0 |
|---|---|---|
| `drill workloads/main.toml`: p50, ms | 8.4, 9.8, 12.9 | 21.5, 17.0, 19.7 |
| Its p99, ms; the file's limit is 15 | 14.6; **miss:** 17.8, 33 | **miss:** 211, 177, 215 |
| Its p99.9, ms; the limit is 40 | 21, 25; **miss:** 55 | **miss:** 410, 268, 312 |
| `bench settle --seconds 5 --accounts 100000 --overload-s 2`: swaps a second | 27,300, 13,400, 16,800 | 10,300, 14,200, 15,600 |
| A lone swap's p50, ms | 2.7, 3.4, 3.3 | 5.7, 5.1, 5.0 |
| `drill workloads/lost-machines.toml`, at `8c48618`: operations refused; the host was short of processors in the starred runs | 0; **miss:** 31%\*, 28%\* | **miss:** 24%\*, 33%\*, 28% |
| `bench backlog --load payments`: `settle_s`; the promise is 60 | 45, 46, 46 | **miss:** 65, 65, 64 |
| Its `disk_bytes_per_entry`, with the [reserve](../docs/reference/storage.md#a-full-disk) | 224, 224, 224 | 650, 649, 648 |

## Calls and settlements

In turn with 0.3.0, on the Zen 3. `main.toml` is twelve kernels at the peak, with no fault.

| Figure | Target | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `drill workloads/main.toml`: p50, ms | | 8.3, 8.3, 10.4 | 8.7, 8.1, 9.1 |
| Its p99, ms | 6; the file's limit is 15 | 13.0, 12.4, 20.9 | **miss:** 15.3, 13.1, 20.4 |
| Its p99.9, ms | 40 | 18, 15, 27 | 22, 17, **miss:** 78 |
| Its `kernel_cpu_s` | 72 | 145, 145, 147 | **miss:** 136, 133, 138 |
| With `--copies 3`: p99, ms | 19 | 41, 31, 38 | **miss:** 40, 35, 40 |
| Its `kernel_cpu_s` | No more | 223, 215, 219 | **miss:** 252, 237, 243 |
| `bench settle --seconds 5 --accounts 100000`: swaps a second | No fewer | 26,300, 26,600, 28,700 | **miss:** 23,100, 25,500, 22,300 |
| A lone swap's p50, ms | | 3.0, 2.7, 2.7 | 2.8, 2.7, 2.7 |
| The share of that rate which is kept at twice the load | 0.9 | 1.04, 0.87, 0.79 | **miss:** 0.85, 0.84, 0.80 |
| `bench pair --seconds 3`: thousand calls a second | No fewer | 201, 211, 200 | **miss:** 167, 197, 155 |

Most of the loss in swaps is the ledger's [mark for each leg](ledger-cost.md), which stops a restored escrow from paying twice. Probes for cold rows and the measuring of
time [explain part](thread-cost.md) of the loss in calls.

On the Zen 5, in turn with the baseline, `4953dec`, whose own drill has IDs in time order. The host slowed from 0.4.0's second run on, and the baseline's third was void.

| `drill workloads/main.toml` | Baseline | 0.3.0 | 0.4.0 |
|---|---|---|---|
| p50, ms | 16, 14, 319 | 8.3, 7.4, 14.9 | 6.9, 16.3, 13.1 |
| p99, ms | 1,335, 841, infinite | 14.8, 13.4, 35 | 12.9, 72, 42 |
| `kernel_cpu_s` | 151, 139, 186 | 164, 154, 177 | 138, 165, 175 |

## Many machines

[Drills](../docs/reference/testing.md#drills-on-many-machines) at the peak of 8,334 operations a second, half of them through a full-size hub that has
machines of its own (`--alone 1`). The machines have 8 cores and are 3 ms apart. One run each. All passed, nothing was left in doubt, and no invariant broke.

| | `cluster-failures.toml` | `cluster-thousand.toml` | `cluster-hub.toml` |
|---|---|---|---|
| Machines; kernels × copies; seconds | 61; 600 × 3; 900 | 61; 1,000 × 3; 60 | 20; 600 × 1; 150 |
| Faults | Three power losses, two partitions, two machines replaced | None | The hub is cut off for 60 s |
| Bystanders' p50, p99, p99.9, ms | 24, 55, 88 | 25, 52, 70 | 11, 30, 45 |
| The limit on p99: 60, widened for the disks to | 93 | 129 | 88 |
| p99 of the hub's own clients, ms | 53 | 49 | 29 |
| Share touched by faults, and its p99 | 10.5%, 538 ms | | 23.5%, infinite |
| `recovery_s` | 2.1 | | 3.5 |
| Refused | 0 | 0 | 15.3% |

In the first, 1.6% of operations are left out of the waits because their clients' machine was down, and one stream's p99 was 64 ms. Losing the hub's leader
is felt for about 2 s. A copy that had been cut off for 30 s took about 25 s to rejoin, so its kernel had two copies for that long.
[The journal](many-machines.md) has each run.

## A full-size hub

`drill workloads/hub.toml` on the Zen 5: 300 peers with 40,000 references each, 5,000 operations a second, and a cut of 45 s that touches a
third of them. Both runs passed; a compiler ran beside the start of the second. The limits are widened for this disk's sync p99 of 32 ms with 307 writers.

| Figure | Limit | Result |
|---|---|---|
| p99 before the cut, ms | | 41, 235 |
| Bystanders' p99, ms | 60; widened, 300 | 46, 142 |
| The same, of the hub's own clients | The same | 82, 260 |
| Bystanders' p99.9, ms | 250; widened, 490 | 123, 327 |
| `recovery_s` | 10 | 6.0, 5.0 |
| Refused, of 752,000, because the hub could not be reached | | 144,000, 142,000 |

| `bench storm`, one run on the Zen 5 | Limit | Result |
|---|---|---|
| Resuming, reconciling and auditing 300 peers, s | | 0.4, 0.6 and 2.9 |
| Clearing their ended incarnations' references, s | 45 | **miss:** 58 |
| Bystanders' p99, ms, against 6.9 when calm | Twice calm | **miss:** 19 to 29, and 59 during that clearing |
| The hub's CPU just after its set-up, with no calls | 1% | **miss:** 7.3% |
| Its peak memory, MiB | 512 | **miss:** 640 |

## After a cut

`scripts/overload` offers 80% of a small hub's saturation, with timeouts of 10 s. On the Zen 5. All but the first ran three or four at once and beside other
work, with their stores in memory.

| Case | Calm again after the heal, s (limit 60) |
|---|---|
| `--offer 9000 --restart`, during the reconnect | 26 |
| The same. The hub's speed fell to about the rate that was offered. | **miss:** never for long |
| `--offer 9000 --cut 5`. The hub was overloaded before the cut too. | 22 |
| `--offer 9000 --retry-ms 250 --retries 20` | 9, with 10 slow seconds later |
| `--copies 3 --restart` | 6 |

| Beside a nuisance, on the Zen 5 | Limit | Bystanders' p99, ms |
|---|---|---|
| `drill workloads/stranded-callers.toml`. The ledger commits 2.1 s after the heal. | 40 | 23 |
| `bench waiters`: 500,000 callers wait on one peer | Twice calm | 9.4, against 11.4 |
| `bench hog --seconds 6`: a vat walks a large table | Twice calm | 10.9, against 8.3 |

## A backlog

`bench backlog`: 6 million entries behind a cut, a crash while they wait, and a drain with ten more cuts.

| Figure | Target | `--load payments`, Zen 3 | `echo`, Zen 3 | `refunds`, Zen 5 |
|---|---|---|---|---|
| Entries that piled up | | 6 million | 6 million | 614,000 |
| `settle_s` | 20, and at most 60 | **miss** of 20: 44.5, 46.0, 46.5 | **miss** of 20: 44.7, 41.9, 44.4 | 15 |
| `caught_up_s`, which also waits for the calls made since the heal | | 50, 51, 47 | 46, 43, 46 | 15 |
| `max_rss_mib` | 256 | 145, 142, 140 | 118, 125, 137 | **miss:** 278 |
| Bystanders' p99, ms: calm | | 6.3, 6.7, 6.3 | 6.4, 7.3, 6.5 | 9.0 |
| During the fill | Twice calm | 10.5, 10.4, 10.0 | 9.4, 9.9, 8.9 | 12.3 |
| During the drain | Twice calm | 12.1, 13.2, 11.9 | 12.3, 10.5, 11.7 | 11.3 |

The drain fills the threads of both the sender and the ledger. `payments` sets no timeout, so its holds set no alarm; that would add 5 to
16%. Settlements with a timeout cannot pile up so far: past one timeout's traffic they are refused.

## An old store

`bench aged`: 20 million settlements, with nine tenths of the store out of memory. One run on the Zen 5, with tests beside its growth and drills beside its upkeep.
It had no blocking read, and held 22,200 to 22,700 swaps a second in every quarter of its growth.

| Figure | Target | Result |
|---|---|---|
| `aged_throughput_ratio` | 0.8 | 0.85, of 23,600 a second |
| `aged_p99_ratio` | 1.5 | 1.44, of 4.9 ms |
| `written_bytes_per_swap` | 5,000 | 2,720 |
| `longest_gap_ms` | 100 | **miss:** 399 |

[At 32 million](stalls.md#at-32-million), on a machine that grew busier, the longest gap was within its target and the throughput ratio was not.

| Swaps a second while fresh, in turn (`--settlements 1000 --accounts 200000 --seconds 4 --no-upkeep`) | 0.3.0 | 0.4.0 |
|---|---|---|
| Zen 5, in thousands | 21.5, 17.1, 28.4, 27.4, 23.7, 25.4 | 22.4, 17.8, 29.2, 28.0, 24.5, 27.1 |
| Zen 3 | 20.0, 22.2, 14.5 | **miss:** 18.7, 19.3; and 16.8 |

## A leader that fails

`bench failover --calm-s 12 --apart-s 6` on the Zen 5: one run of twenty strikes of each kind, at the peak. It had no needless election.

| Figure | Target | Result |
|---|---|---|
| `killed_max_ms` | 100 | **miss:** 242; the median is 120 |
| `silent_max_ms`: power lost, paused, deaf, disk full or hung | 200 | **miss:** 399; the medians by kind are 62 to 231 |
| `drill workloads/lost-machines.toml`: bystanders' p99, ms | 50 | **miss:** 115; before any fault, 52 |
| Its p99.9 | 150 | **miss:** 183 |

[The journal](patience.md) has each kind of strike, and the 30 minutes without an election.

## Drafts of 0.6.0

These are of `342bf66`, in turn with `ef30665`, on 32 AMD EPYC cores. The shorter waits come from [running vats on several cores](cores.md), which also costs the extra CPU.

| Figure | 0.5.0 | 0.6.0 |
|---|---|---|
| `drill workloads/main.toml`: p50, ms | 14.8, 16.4, 18.8 | 10.7, 11.3, 12.6 |
| Its p99, ms; the file's limit is 15 | **miss:** 101, 182, 226 | **miss:** 17.3, 18.0, 21.3 |
| Its p99.9, ms; the limit is 40 | **miss:** 149, 317, 387 | 21, 22, 27 |
| Its `kernel_cpu_s`; the target is a third of 0.5.0's | 170, 172, 178 | **miss:** 228, 234, 251 |
| Its `setup_s`; the limit is 10 | 5.0, 5.1, 5.0 | 8.9, 9.1, 9.4 |
| `bench settle --seconds 2 --accounts 20000 --overload-s 0`: swaps a second | 17,200, 19,600, 17,500 | 42,900, 41,800, 37,500 |
| For each second of CPU; the target is 8,000 | **miss:** 4,900, 5,600, 4,900 | **miss:** 6,600, 6,700, 6,000 |
| `cranks_per_swap`; the target is 2 | 9 | 1.18, 1.19, 1.20 |
| A lone swap's p50, over the bare probe's; the target is 1.3 | 3.1, 3.1, 3.3 | **miss:** 2.1, 2.1, 2.5 |

These are of `0ceffa5`, in turn as before. The host was short of processors in 0.6.0's third run.

| Figure | 0.5.0 | 0.6.0 |
|---|---|---|
| `main.toml` with `--copies 3`: p99, ms; the target is 16 | **miss:** 395, 144, 204 | **miss:** 102, 46, 356 |
| Its `kernel_cpu_s` | 278, 262, 263 | 256, 249, 256 |
| Its `setup_s`; the limit is 10 | 6.9, 5.8, 5.6 | **miss:** 12.3, 11.2, 12.5 |
| `bench pair --seconds 3`: thousand calls a second; the target is twice 0.5.0's | 118, 165, 146 | **miss:** 140, 135, 129 |

These are single runs of `6da0712` on such a machine.

| Figure | Target | Result |
|---|---|---|
| `bench recover`: `reopened_s` of a ledger, and of an escrow | 10 | 3.1 and 2.5 |
| Its bystanders' p99, over their calm one | 2 | **miss:** 2.7 |
| `bench file`: `items_per_s` | 20,000 | 23,600 |
| Its bystanders' p99, over their calm one | 2 | **miss:** 5.0 |

`bench typescript --seconds 5`, on 32 AMD EPYC cores. The host was short of processors in the second run, and the Rust callee too ran at under half
its speed in the third.

| Figure | Target | Result |
|---|---|---|
| `calls_per_s`: clients' calls that each await another kernel, on a core each | 15,000 | 19,000, 19,300, **miss:** 7,700 |
| `fifty_modules_mib`: what fifty different modules add to an idle kernel's 25 MiB | 100 | **miss:** 101.0, 100.4, 100.3 |
| `deploy_s`, once the engine is compiled | 0.5 | 0.02, 0.02, 0.04 |
| `first_deploy_s` | | 1.7, 1.6, 3.3 |
| `drain_s`: a full outbox of 341,000 payments | 60 | 45, **miss:** 84, 64 |
