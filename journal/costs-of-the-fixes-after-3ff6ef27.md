# What the fixes after 3ff6ef27 cost

**Three runs show no loss of rate or CPU. At moderate load the median p99 is 5 to 6 ms longer, which is within the spread of the runs.** No invariant broke, no drill refused anything or left anything in doubt, and none was void.

## Method

*Before* is `3ff6ef27`. *After* is `bcf93839` with its modules rebuilt. It also has the work of `0dccdcc1`, so that work and the fixes are not measured apart.

Each was built by `cargo build --release -p vatkeep -p vatkeep-lab`. They ran in turn, three times, the older first and with no warm-up run. A run is these four commands, each with `--json`:

```sh
taskset -c 8-11 vatkeep-lab bench settle --seconds 6 --overload-s 0 --lone 100
taskset -c 8-11 vatkeep-lab bench pay --seconds 6 --lone 100
vatkeep-lab drill workloads/main.toml --copies 1
vatkeep-lab drill workloads/main.toml --copies 3
```

The workload was unchanged and ran its full 20 s: 166,552 swaps among twelve kernels.
The machine was virtual, with 32 AMD EPYC cores, 128 GiB, Linux 6.18 and ext4. It ran nothing else, but its host had other tenants.

## Every run

Each cell has the runs in order. A star (\*) marks a starved host: the cores waited 20 s or more for the host's. The second run after the fixes was close to that.

| | Before | After | Medians |
|---|---|---|---|
| Wait for the host's cores, s | 1.8, 59.6\*, 1.4 | 2.2, 17.3, 0.5 | |
| **`bench settle`:** thousand swaps a second | 74.8, 66.4\*, 53.9 | 70.9, 46.9, 68.1 | 66.4, 68.1 |
| Kernels' CPU for each, µs | 43.6, 48.2\*, 55.9 | 43.9, 62.0, 44.5 | 48.2, 44.5 |
| A lone swap's p50, ms | 4.5, 4.2\*, 4.5 | 3.9, 5.8, 3.9 | 4.5, 3.9 |
| **`bench pay`:** thousand payments a second | 29.0, 29.4\*, 22.9 | 33.3, 25.5, 33.8 | 29.0, 33.3 |
| Kernels' CPU for each, µs | 108, 104\*, 135 | 93, 114, 91 | 108, 93 |
| Cranks for each | 0.49, 0.51\*, 0.55 | 0.37, 0.38, 0.37 | 0.51, 0.37 |
| A lone payment's p50, ms | 10.3, 8.3\*, 11.3 | 8.7, 10.4, 8.5 | 10.3, 8.7 |
| **`main.toml`, one copy:** p50, ms | 18.4, 21.0\*, 20.2 | 21.0, 22.9, 18.6 | 20.2, 21.0 |
| p99, ms | 27.8, 32.2\*, 99.0 | 33.3, 37.0, 53.0 | 32.2, 37.0 |
| p99.9, ms | 34, 42\*, 238 | 41, 54, 113 | 42, 54 |
| `kernel_cpu_s` | 181, 193\*, 178 | 176, 199, 165 | 181, 176 |
| `max_rss_mib` | 159, 272\*, 296 | 175, 158, 186 | 272, 175 |
| Refused | 0, 0\*, 0 | 0, 0, 0 | |
| **`main.toml`, three copies:** p50, ms | 20.8, 32.0\*, 19.4 | 22.9, 24.3, 21.5 | 20.8, 22.9 |
| p99, ms | 31.8, 55.6\*, 30.2 | 37.6, 40.2, 34.7 | 31.8, 37.6 |
| p99.9, ms | 50, 72\*, 44 | 66, 59, 43 | 50, 59 |
| `kernel_cpu_s` | 278, 288\*, 254 | 273, 293, 262 | 278, 273 |
| `max_rss_mib` | 284, 282\*, 284 | 189, 184, 184 | 284, 184 |
| Refused | 0, 0\*, 0 | 0, 0, 0 | |

## What the figures show

- Every answer of the twelve benchmarks was right, and every invariant held in the twelve drills.
- A swap's median rate and CPU are within the older commit's range. The worst run of swaps came after the fixes: 46,900 a second, at 62 µs.
- A payment by name takes about a quarter fewer cranks, in every run. Its median rate is 15% higher, but the ranges overlap, and the second pair went the other way.
- **The drill's p99 may have grown.** It was 4 to 6 ms longer in four of the six pairs, which include both pairs with three copies on a calm host. In the other two the older commit had a bad run: one on a starved host, and one of 99 ms with no known cause. This was not traced.
- **Every drill, before and after, misses the p99 limit of 15 ms.** All but one, which was before the fixes, also miss the p99.9 limit of 40 ms.
- The older commit was over the limit of 256 MiB in five of its six drills, and the newer in none.

## What they do not show

- Which change caused a difference. Neither the gains nor the longer p99 can be given to the fixes rather than to `0dccdcc1`.
- A small cost. One commit's rate of swaps varied by a factor of 1.4 to 1.5, so a loss of a tenth could hide in three runs.
- The kernels alone. Each commit ran its own `vatkeep-lab`, and since `0dccdcc1` the drill's load generator asks Linux for a shorter time slice. That may move the drill's waits.
- Any cost in faults, restores, overload, payrolls, payments between cores, the national peak, long runs or many machines. None of those was run.

By the test kit's exact count, a lone swap takes 278,511 fuel, where `cost.rs` had 261,906. Of the difference, 5,400 is the ledger's new checks and 1,400 the escrow's. The other 9,800 came before those, with 0dccdcc1 or the SDK's shared rows, and has not been traced.
