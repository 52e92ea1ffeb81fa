# The figures at `1b78ace`

The manual gave these before [the thread](thread-cost.md), [the ledger](ledger-cost.md), [the door](door.md) and [the loop](turns.md) were tuned again.

Figures are of `1b78ace` unless an earlier commit of 0.4.0 is named. An *idle* machine is a virtual one with 32 AMD EPYC cores
(Zen 3) and ext4 on one disk, which ran nothing else, though its host had other tenants. A *shared* one was also compiling, which
can double a time and ruins a p99. `commit`, `drops`, `features` and the full `storm` were last measured for
[0.3.0](figures-0.3.0.md).

## Calls and settlements

Idle, and in turn. `main.toml` is twelve kernels at the peak, with no fault. The baseline is `4953dec`. It and 0.3.0 ran `main.toml`
with their own drills, whose IDs are in time order.

| Figure | Target | Baseline | 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| `drill workloads/main.toml`: p50, ms | | 14, 16, 17 | 7.9, 8.1, 8.7 | 8.6, 8.5, 9.8 |
| Its p99, ms | 6; the file's limit is 15 | 385, 386, 782 | 12.1, 12.8, 13.5 | **miss:** 15.5, 14.2, 30.9 |
| Its p99.9, ms | 40 | 602, 617, 878 | 16, 16, 17 | 25, 21, **miss:** 74 |
| Its `kernel_cpu_s` | 70 | 123, 125, 130 | 139, 141, 146 | **miss:** 158, 157, 168 |
| `bench settle --seconds 5 --accounts 100000`: swaps a second | No fewer | | 31,500, 28,500, 23,600 | **miss:** 20,100, 20,500, 19,200 |
| A lone swap's p50, ms | | | 2.3, 2.5, 3.2 | 2.6, 2.5, 2.8 |
| `bench pair --seconds 3`: thousand calls a second | No fewer | | 212, 223, 208 | **miss:** 162, 156, 177 |

Much of the loss in swaps is the examples' record of each leg, which stops a restored escrow from paying twice
([the journal](money.md)). The loss in calls is not explained. On a shared machine at about `3cd9801`, calls ran at 1.4 to 1.7 times Cap'n Proto's best rate
(**miss** of 2), and a swap took 2.1 to 2.3 times TigerBeetle's CPU (**miss** of 1). Neither of those has TLS or a sandbox.
[Answering at the decision](protocols.md) had a lower p99 than the full wait in five shared runs of six.

## Many machines

[Drills](../docs/reference/testing.md#drills-on-many-machines) at the peak of 8,334 operations a second, half of them through a full-size hub that has
machines of its own (`--alone 1`). The machines have 8 cores and are 3 ms apart. One run each, and no invariant broke.

| | `cluster-failures.toml` | `cluster-thousand.toml` | `cluster-hub.toml` |
|---|---|---|---|
| Machines; kernels × copies; seconds | 61; 600 × 3; 900 | 61; 1,000 × 3; 60 | 20; 600 × 1; 150 |
| Faults | Three power losses, two partitions, two machines replaced | None | The hub is cut off for 60 s |
| Bystanders' p50, p99, p99.9, ms | 37, 87, 141 | 39, 88, 242 | 19, 68, 98 |
| The limit on p99: 60, widened for the disks to | 107 | 153 | 107 |
| p99 of the hub's own clients, ms | **miss:** 122 | 93 | 76 |
| Share touched by faults, and its p99 | 10.2%, 988 ms | | 23.5%, infinite |
| `recovery_s` | 2.6 | | 5.3 |
| Refused | **miss:** 0.05% | 0 | 15.5% |

In the first, 1.6% of operations are left out of the waits because their clients' machine was down, and all the refusals are among
them. Losing the hub's leader is felt for about 3 s.

With three copies (`cluster-peak.toml`, `c0c51c3`), p99 is 1.17 times a bare probe's when machines are 40 ms apart. At 3 ms it is 64 ms,
2.9 times the probe's (**miss** of 1.3), where 0.3.0 had 48 with a sixth less CPU. [The journal](many-machines.md) has each run.

## A full-size hub

`drill workloads/hub.toml`, idle: 300 peers with 40,000 references each, 5,000 operations a second, and a cut of 45 s that touches a
third of them. Both runs passed. The limits are widened for this disk's sync p99 of 25 and 20 ms with 307 writers.

| Figure | Limit | Result |
|---|---|---|
| p99 before the cut, ms | | 36, 81 |
| Bystanders' p99, ms | 60; widened, 244 and 200 | 44, 71 |
| The same, of the hub's own clients | The same | 176, 103 |
| Bystanders' p99.9, ms | 250 | 198, 170 |
| `recovery_s` | 10 | 6.0, 5.5 |
| Refused, of 752,000, because the hub could not be reached | | 143,000, 143,000 |

Alone on a machine of 8 cores (`7326d31`), the hub holds 10,700 operations a second with its members' p99 under 100 ms: a **miss** of
16,000. With 400 references a peer it holds 9,700. 0.3.0 holds 10,000 and 10,600 there. In `bench hub` (`1a896c2`) a garbage cycle
through the hub was collected in 5.1 s, after the load.

## After a cut

`scripts/overload` offers 80% of a small hub's saturation, with timeouts of 10 s. Four runs at once, on a 32-core Zen 5.

| Case | Calm again after the heal, s (limit 60) |
|---|---|
| `--cut 5`, in which 5.3% were refused | 39 |
| `--restart`, during the reconnect | 11 |
| `--copies 3 --restart` | 16 |
| `--retry-ms 250 --retries 20` | 8 |
| `--cut 1200` (shared, `0158274`) | 17 |

| Beside a nuisance, idle | Limit | Bystanders' p99, ms |
|---|---|---|
| `drill workloads/stranded-callers.toml`. The ledger commits 3.3 s after the heal. | 40; widened, 50 | **miss:** 81; on the Zen 5, 183 and 152 |
| `bench waiters`: 500,000 callers wait on one peer | Twice calm | 6.4, against 6.6 |
| `bench hog --seconds 6`, on a busy host: a vat walks a large table | Twice calm | 47 against 45, and 87 against 61 |

## A backlog

`bench backlog`, idle: 6 million entries behind a cut, a crash while they wait, and a drain with ten more cuts.

| Figure | Target | `--load payments` | `echo` | `refunds` |
|---|---|---|---|---|
| Entries that piled up | | 6 million | 6 million | 355,000 |
| `settle_s` | 20, and at most 60 | **miss:** 59, 66 | **miss:** 49 | 19 |
| `caught_up_s`, which also waits for the calls made since the heal | | 65, 72 | 50 | 19 |
| `max_rss_mib` | 256 | 141, 143 | 125 | 204 |
| Bystanders' p99, ms: calm | | 6.8, 5.7 | 32 | 12 |
| During the fill | Twice calm | 9.4, 9.1 | 35 | **miss:** 330 |
| During the drain | Twice calm | **miss:** 46, 68 | 48 | 20 |

The drain fills the threads of both the sender and the ledger. `payments` sets no timeout, so its holds set no alarm; that would add 5 to
16%. Settlements with a timeout cannot pile up so far: past one timeout's traffic they are refused.

Clearing an ended incarnation's references (`bench storm --peers 60`, shared, about `c9c2d97`) takes 17 s, where 0.3.0 took 7.4.

## An old store

`bench aged --settlements N`, with nine tenths of the store out of memory. No run had a blocking read.

| Figure | Target | 3 million (idle, `3cd9801`) | 20 million (shared, about `bc74d6d`) | 32 million (the same) |
|---|---|---|---|---|
| `aged_throughput_ratio` | 0.8 | 1.04, 0.86, **miss:** 0.75 | 0.84 | **miss:** 0.57 |
| `aged_p99_ratio` | 1.5 | 0.94, 0.98, 1.19 | 1.17 | 1.47 |
| `written_bytes_per_swap` | 5,000 | 2,670 | 3,360 | 3,390 |
| `longest_gap_ms` | 100 | 9 to 10 | 67 | **miss:** a settlement timed out after 60 s |
| Swaps a second while fresh | 0.3.0's 16,300, 17,100, 16,000 | **miss:** 13,800, 16,900, 14,900 | | |

The cause of that timeout is [not known](aged.md). An idle kernel takes 29 MiB, or 35 if it has compiled a module (**miss** of 32).

## A leader that fails

`bench failover --calm-s 12 --apart-s 6`, idle, `1a4e1e1`: one run of twenty strikes of each kind, at the peak.

| Figure | Target | Result |
|---|---|---|
| `killed_max_ms` | 100 | **miss:** 223; the median is 132 |
| `silent_max_ms`: power lost, paused, deaf, disk full or hung | 200 | **miss:** 391; the medians by kind are 89 to 253 |
| `needless_elections`, in fifteen runs of 2 minutes (shared, `7326d31`) | 0 | 0 |
| `drill workloads/lost-machines.toml`: bystanders' p99, ms | 50 | **miss:** 75, 237; before any fault, 52, 41 |

[The journal](patience.md) has each kind of strike.
