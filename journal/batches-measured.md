# What batches gained, measured

Batches doubled the saturated rate and halved its CPU. The targets were four times and a fifth. At moderate load, waits got longer.

0.7.0 (`84afc2e8`) ran in turn with `e7461f72`, three times, and then with the later `d63e5412`, three times. Each series had a fresh virtual machine with
32 AMD EPYC cores, 128 GiB and ext4 on one disk. Settings were the defaults, with no warm-up run. No invariant broke, and every answer was right.

Each cell has the runs in order. **A star (\*) marks a starved host:** the cores waited 20 s or more for the host's, in all. That was measured for a whole round
of one commit's commands, so a star does not say which of them suffered. The later commits' rounds were longer, since they had the large drills.

| Seconds waited for the host | 0.7.0 | The later commit |
|---|---|---|
| First series | 0, 0, 0 | 39, 280, 1 |
| Second series | 0, 283, 1 | 433, 620, 14 |

```sh
cargo build --release -p vatkeep-lab
taskset -c 8-11 target/release/vatkeep-lab bench settle --seconds 6 --overload-s 0 --lone 100
target/release/vatkeep-lab drill workloads/main.toml
target/release/vatkeep-lab drill workloads/NAME.toml --seed SEED
```

## Targets

| Target | Result | Verdict |
|---|---|---|
| `main.toml`: a p99 of 15 ms | 36 ms at best, where 0.7.0 had 25 and 27 | **Missed, and worse than before** |
| It takes two thirds of the CPU | 0.84 to 0.96 | **Missed** |
| Four times the rate on four cores | 1.9 to 2.4 times | **Missed** |
| A fifth of the CPU for a swap | 0.39 to 0.51 | **Missed** |
| Three times the rate with three copies | 2.0 to 2.9 times | **Missed** |
| Upkeep costs a tenth of the rate | 25 to 36% | **Missed** |
| Six national workloads pass on new seeds | Four passed at least once. `bulk` and `far-bursts` did not. | **Missed** |
| A lone swap is no slower | Slower in three pairs of six, and faster in three | No difference shown |

## Saturated swaps on four cores

CPU is the kernels' alone: a million over `settlements_per_core_s`. The client shares their cores.

| | 0.7.0 | `e7461f72` | 0.7.0 again | `d63e5412` |
|---|---|---|---|---|
| Thousands a second | 36.5, 31.4, 27.7 | 68.0\*, 65.0\*, 57.9 | 32.6, 16.9\*, 31.3 | 66.6\*, 39.9\*, 64.4 |
| CPU for a swap, µs | 95, 105, 116 | 48\*, 48\*, 52 | 106, 186\*, 100 | 49\*, 73\*, 46 |
| `lone_p50_ms` | 4.0, 4.1, 5.7 | 4.7\*, 3.7\*, 5.2 | 5.2, 8.7\*, 5.0 | 5.8\*, 7.1\*, 5.1 |
| `probe_p50_ms` | 1.2, 1.2, 1.5 | 1.4\*, 1.3\*, 1.5 | 1.4, 1.9\*, 1.4 | 1.6\*, 2.0\*, 1.5 |
| With `--copies 3`: thousands a second | 21.9, 18.2, 20.1 | 43.9\*, 43.5\*, 42.0 | 18.5, 9.8\*, 21.4 | 45.6\*, 27.9\*, 47.3 |
| Their CPU, µs | 166, 191, 173 | 81\*, 81\*, 81 | 197, 336\*, 161 | 78\*, 115\*, 71 |
| Their `lone_p50_ms` | 4.1, 4.8, 4.7 | 5.2\*, 4.7\*, 4.7 | 4.9, 8.8\*, 3.9 | 4.6\*, 8.6\*, 4.4 |

These ran only in the second series, with the client of `d63e5412`.

| | Thousands a second | CPU, µs | `pruned_pct` |
|---|---|---|---|
| `--upkeep` | 42.8\*, 25.6\*, 48.4 | 77\*, 113\*, 66 | 99.9, 99.6, 99.3 |
| 0.7.0's kernels and vats, by `--program` and `--modules` | 32.8\*, 16.6\*, 31.1 | 109\*, 202\*, 115 | |

The client got cheaper too, so it might have explained the gain. It does not: 0.7.0's kernels are no faster under it.
These runs cannot say what each change gains by itself. The pages on [batch methods](batch-methods.md), [the escrow](batch-rows-at-the-escrow.md) and [the ledger](ledger-batches.md) have their own figures.

## Moderate load

`main.toml` is twelve kernels at 8,334 settlements a second, on the file's seed. Every run missed its limits. A *void* run's generator was late, so its waits prove nothing.

| | 0.7.0 | `d63e5412` |
|---|---|---|
| p50, ms | 17, 78\*, 18 | 23\*, 504\*, 22 |
| p99, ms; the limit is 15 | 25, 241\*, 27 | 38\*, infinite\*, 36 |
| p99.9, ms; the limit is 40 | 29, 296\*, 38 | 54\*, infinite\*, 44 |
| Refused | None | None, 23.9%\*, none |
| `kernel_cpu_s` | 194, 209\*, 203 | 186\*, 188\*, 171 |
| `max_rss_mib`; the limit is 256 | 168, 223\*, 243 | 241\*, 237\*, 273 |
| Void | The second | The second |

- The p99 is a third longer in the one pair with no star, for 16% less CPU. [Wider groups](spare-wait.md) are a likely cause, but it was not traced.
- In the second round the new commit refused 39,853 settlements, and 0.7.0 none. The host starved both, but not equally, so one pair does not show whether the new commit copes worse.

## The national workloads

Each row is one run. 0.7.0 was not run beside them. Waits are in ms, and a refusal counts as an infinite wait.

| Workload | Commit | Seed | p50 | p99 | p99.9 | Refused | `kernel_cpu_s` | Verdict |
|---|---|---|---|---|---|---|---|---|
| `far-bursts`\* | `d63e5412` | 7201 | 3,957 | Infinite | Infinite | 17.6% | 338 | **Miss,** and void: the generator was 6.5 s late |
| `bulk`\* | `d63e5412` | 7201 | 55 | 1,335 | 2,284 | 3.4% of the batches' payments, and 0.07% of instant ones | 592 | **Miss,** and void: the generator was 50 ms late |
| `look-up-flood`\* | `e7461f72` | 7102 | 102 | 1,189 | Infinite | 4.3% | 340 | **Miss** |
| `look-up-flood` | `d63e5412` | 7203 | 72 | 144 | 173 | None | 371 | Passes |
| `national-peak`\* | `e7461f72` | 7101 | 60 | 102 | 143 | None | 947 | Passes |
| `national-peak`\* | `d63e5412` | 7202 | 75 | 252 | 387 | None | 839 | **Miss** of 250, and void: look-ups went out 5.1 ms late |
| `idle-step`\* | `e7461f72` | 7102 | 104 | 146 | 164 | None | 176 | Passes |
| `idle-step` | `d63e5412` | 7203 | 76 | 94 | 111 | None | 192 | Passes |
| `busiest-member` | `e7461f72` | 7103 | 53 | 66 | 72 | None | 299 | Passes. The longest wait was 1.3 s. |

Every miss here has a star, and all three runs without one passed. That does not show that `bulk` and `far-bursts` would pass on a quiet host.
Nor does it show that a change between the commits mended `look-up-flood`: its host and seed differed too.

Not run: `busiest-member` at `d63e5412`, `main.toml` with three copies or with `spare_wait_ms`, `bench pay --upkeep`, and the build of `scripts/build-tuned`.
