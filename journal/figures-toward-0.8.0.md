# Figures on the way to 0.8.0

These are of commits between 0.7.0 and 0.8.0. [Performance](../docs/performance.md) has the release's, and describes the machines.
Numbers with commas between them are separate runs, in order. A star (\*) marks a starved host: its cores waited 20 s or more for the host's.
Four hubs, two and one gave 76,400, 51,000 and 22,700 payments a second at `94c602b9`.

## Batches

`c07bd487` ran in turn with 0.7.0, and [later commits](small-members-measured.md) have the same rates. Servers and clients shared four cores, by `taskset -c 8-11 vatkeep-lab bench settle --seconds 6 --overload-s 0 --lone 100`, and `bench pay --seconds 6 --lone 100`.

| | 0.7.0 | `c07bd487` | Target |
|---|---|---|---|
| Thousand swaps a second | 28\*, 34, 32 | 49\*, 69, 65 | **Miss:** four times |
| Kernels' CPU for each, µs | 114\*, 98, 102 | 59\*, 46, 45 | **Miss:** a fifth |
| A lone swap's p50, ms | 5.6\*, 4.3, 4.5 | 5.1\*, 5.2, 4.1 | No slower |
| With `--copies 3`: thousands a second | 15\*, 20, 21 | 40\*, 46, 45 | **Miss:** three times |
| Thousand payments by name a second | 3.6\*, 6.8, 6.3 | 34\*, 34, 31 | **Miss:** twelve times |
| Kernels' CPU for each, µs | 920\*, 531, 553 | 83\*, 92, 98 | At most 3.5 swaps |
| A lone payment's p50, ms | 10.3\*, 8.2, 9.7 | 8.3\*, 10.0, 8.9 | No slower |

TigerBeetle 0.17.9 made the same swap over three clusters at 51,000 to 55,000 a second and 38 to 42 µs, on four cores of such a machine, with no TLS, sandbox or client hop. It was not run in turn with Vatkeep. The target of twice its rate is **missed**.

## Moderate load

`3631eb08` ran in turn with `3ff6ef27`, and nothing was refused. The last three rows are of `87fdb90c`. `drill workloads/main.toml` is twelve kernels at 8,334 settlements a second. `small-members.toml` is a hundred with three copies, at 1,389.
Here a star marks a run from which the host took 9 s of CPU or more.

| | `3ff6ef27` | The later commit | Target |
|---|---|---|---|
| `main.toml`: p99, ms | 29, 34, 39 | 31, 29, 31 | **Miss:** 15 |
| `kernel_cpu_s` | 177, 199, 176 | 195, 191, 197 | **Miss:** two thirds of 0.7.0's 200 |
| With `--copies 3`: p99, ms | 32, 37, 53\* | 33, 35, 60\* | **Miss:** 20 |
| Its `kernel_cpu_s` | 266, 280, 278\* | 262, 268, 260\* | **Miss:** two thirds of 0.7.0's 275 |
| `small-members.toml`: p99, ms | 18, 39\*, 19 | 19, 20, 17 | 25 |
| Its `kernel_cpu_s` | 183, 188\*, 180 | 133, 144, 132 | **Miss:** 0.4 times |
| An idle copy, % of a core | 0.33, 0.35, 0.30 | 0.22, 0.24, 0.23 | **Miss:** a quarter |

0.7.0's p99 in `main.toml` is about 25 ms. A single copy now [syncs each group twice](second-sync.md), so that a disk which loses a sync is noticed, and the busiest kernel's thread is [nearly full](cheap-syncs.md#what-stands-in-the-way-of-15-and-20-ms).

## Workloads

Each is one run of `drill workloads/NAME.toml`, on the commit that its row names. The [files](../workloads) hold the limits. No invariant broke in any run.
Waits are in ms, and are those of operations that no fault touched.

### The national target on one machine

The target is 30,000 settlements a second with bursts of 60,000, a p99 of 250 ms, a p99.9 of 1 s, no wait over 5 s and no refusal. The first four have [earlier runs](batches-measured.md#the-national-workloads), of which two missed on starved hosts.

| Workload | Commit | p50 | p99 | Verdict |
|---|---|---|---|---|
| `national-peak` | `87fdb90c` | 63 | 123 | Passes |
| `busiest-member` | `c07bd487` | 53 | 67 | Passes, with three copies and the loss of a site. The longest wait is 1.3 s. |
| `idle-step` | `d63e5412` | 76 | 94 | Passes |
| `look-up-flood` | `c07bd487` | 68 | 120 | Passes |
| `hot-account` | `07ae1771` | 25 | 38 | Passes |
| `changing-members` | `f84a2e19` | 67 | 92 | Passes |
| `national-by-name`\* | `87fdb90c` | 166 | 1,286 | **Miss:** 1.9% refused. The longest wait is 4.2 s. |
| `far-bursts`\* | `f84a2e19` | 296 | 1,405 | **Miss:** 2.9% refused |
| `bulk`\* | `f84a2e19` | 64 | 562 | **Miss:** 8.5% of the bulk refused. It is always void, since 10,000 arrive at one instant. |
| `returning-members` | `07ae1771` | 73 | 3,136 | **Miss:** 0.3% refused. Its members [share one disk](floods.md#members-that-return-together). |

### Sites that fail

These are of `07ae1771`, with copies in three sites that are 4 and 30 ms apart. The limit on the longest wait is 5 s.

| Workload | p99 | Longest wait, s | Verdict |
|---|---|---|---|
| `lost-carrier` | 54 | 2.2 | Passes |
| `lossy-site` | 180 | 1.1 | Passes |
| `dead-near-follower` | 187 | 0.2 | Passes |
| `dead-site`\* | 192 | 1.2 | Passes |
| `two-sites`\* | 308 | | **Miss:** 1.1% refused |

### Other faults and loads

| Workload | Commit | p99 | Verdict |
|---|---|---|---|
| `overload`, `stranded-callers`, `starved-escrow` | `f84a2e19` | | Pass |
| `faults-by-name`, `drop-storm`, `full-outboxes`, `power-cuts`, `slow-syncs-in-turn`, `stalls-in-turn`, `starved-escrow-refuses` | `07ae1771` | | Pass |
| `release-storm` | `07ae1771`, `baf8a2ae` | 3,022, 131 | **Miss** in the first, with 2.3% refused |
| `all-restart` | `87fdb90c` | 4,241 | **Miss,** and void: 600 members recover in 15 s, against 10. They open 496,000 connections, with the proxy's. |
| `lost-machines` | `f84a2e19` | 62 | **Miss** of 50 |
| `faults`\* | `f84a2e19` | 66 | **Miss** of 60, and of its limits on a restart, the set-up and memory |
| `small-hub`\* | `f84a2e19` | 80 | **Miss** of 60, and of its limit on memory |
| `bursts`\*, `lost-disks` | `f84a2e19` | 60, 43 | **Miss** their limits on memory. [A later change](memory.md#the-peak-was-in-the-set-up) nearly halved that peak, which still misses in `bursts`. |
| `hub`\* | `07ae1771` | 594 | **Miss** of 60 |
