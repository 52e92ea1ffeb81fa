# Figures of 0.6.0 beside earlier versions

The machines and the marks are those of [performance](../docs/performance.md), which has the present figures.

These are of `89217346`, in turn with 0.5.0 (`ef306659`) and the [baseline](../journal/baseline.md) (`4953dec`). Each version ran its own `vatkeep-lab`, and the baseline's has IDs in time order.
The host was busy in the first two rounds, and quiet in the third. `main.toml` is twelve kernels at 8,334 settlements a second, with no fault.

| `drill workloads/main.toml` | Target | Baseline | 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| p50, ms | | 34\*, 19, 14 | 40\*, 39\*, 17 | 11, 28\*, 11 |
| p99, ms | 7; the file's limit is 15 | 425\*, 716, 314 | 296\*, 3,054\*, 168 | **miss:** 27, 51\*, 17 |
| p99.9, ms | 40 | 615\*, 968, 398 | 424\*, infinite\*, 312 | 38, 66\* (**miss**), 27 |
| Refused | 0 | 0\*, 0, 0 | 0\*, 0.6%\*, 0 | 0, 0\*, 0 |
| `kernel_cpu_s` | A third of 0.5.0's | 147\*, 136, 122 | 175\*, 174\*, 174 | **miss:** 194, 208\*, 185 |
| `setup_s` | 10 | 2.2\*, 2.0, 1.7 | 7.1\*, 5.7\*, 5.1 | 5.4, 6.4\*, 4.7 |
| With `--copies 3`: p50, ms | | | 73\*, 41\*, 18 | 60\*, 43\*, 17 |
| Its p99, ms | 16 | | Infinite\*, infinite\*, 164 | **miss:** 106\*, 71\*, 26 |
| Its refused | 0 | | 5.5%\*, 2.5%\*, 0 | 0\*, 0\*, 0 |
| Its `kernel_cpu_s` | | | 279\*, 278\*, 268 | 266\*, 277\*, 267 |

| Figure | Target | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `bench settle --seconds 2 --accounts 20000 --overload-s 0`: swaps a second | | 8,900, 12,900, 19,200 | 27,000, 32,300, 46,400 |
| For each second of CPU | 8,000 | 2,600, 3,600, 5,400 | 5,300 (**miss**), 6,000 (**miss**), 8,400 |
| `cranks_per_swap` | 2 | | 1.17, 1.16, 1.13 |
| A lone swap's p50, ms | | 6.3, 5.6, 4.5 | 6.3, 4.7, 2.8 |
| That, over the bare probe's | 1.3 | 3.6, 3.6, 3.4 | **miss:** 3.0, 2.7, 2.2 |
| `bench pair --seconds 3`: thousand calls a second | Twice 0.5.0's | 110, 146, 157 | **miss:** 95, 139, 141 |

So 0.6.0 settles about 2.5 times as fast as 0.5.0, with far shorter tails. But it takes more CPU for `main.toml`, and its plain calls are 5 to 14% slower.

At `510e1094`, `busiest-member` passed with a p99 of 187 ms, and `lost-machines` missed with 57. The other five starred misses of the national target failed there too.
A run of `hot-account` at `da2df4c6` was stopped for time before its verdict. Version 0.4.0 passed `hub`.
