# The baseline

**`4953dec`**, "Add the drill, its checker, the faulty disk and vatkeep-lab", is the first commit that did the whole
job: twelve kernel processes with TLS, synced disks and WebAssembly vats settled 166,552 swaps from a real client and
broke no invariant. Later versions are measured against it with the same command:

```sh
cargo build --release -p vatkeep-lab
target/release/vatkeep-lab drill workloads/main.toml --json
```

Four runs on an otherwise idle virtual machine with 32 AMD EPYC cores and ext4:

| Figure | Runs | Limit |
|---|---|---|
| Sends and resolutions a second | keeps up with 50,000 and 33,333 | |
| `bystander_p50_ms` | 15.2, 14.6, 14.5, 15.7 | |
| `bystander_p99_ms` | 417, 521, 335, 797 | 15 |
| `bystander_p999_ms` | 839, 869, 437, 1,022 | 40 |
| `kernel_cpu_s` | 127, 125, 129, 127 | |
| `max_rss_mib` | 193, 188, 197, 194 | 256 |
| `sync_p99_ms` | 1.04, 0.98, 0.86, 1.03 | |
| `setup_s` | 2.3, 1.8, 1.9, 1.8 | 10 |

So the baseline is correct and about thirty times over its limit on the slowest 1%. It spends 760 µs of CPU on a swap.

Its drill also misses `drain_s` (6.3 s against 5) for a reason of its own: it waited for the cycle collector's list of
suspects to stop changing. That does not affect the figures above, except that `kernel_cpu_s` includes the longer drain.

On a machine that was busy with other work (load 46), the same commit used 88 CPU seconds. Kernels that are kept
waiting for a core gather larger batches, so CPU time for each swap falls as waits rise; compare it only between runs on
an idle machine.

## Against `6c1c66e`

The two commits in turn, three times, on one idle virtual machine with 32 Zen 3 cores: `bench pair --seconds 3`,
`bench settle --seconds 3` and `drill workloads/main.toml`. Every answer was right.

| Figure | Baseline | `6c1c66e` |
|---|---|---|
| `calls_per_s`, thousands | 99, 101, 102 | 138, 140, 116 |
| `settlements_per_core_s` | 3,461, 3,755, 4,037 | 5,107, 5,188, 3,844 |
| `floor_ratio` | 2.58, 2.38, 2.50 | 2.46, 2.55, 2.58 |
| `main.toml` p50, ms | 15.1, 14.0, 16.1 | 8.2, 8.5, 8.4 |
| `main.toml` p99, ms | 401, 305, 349 | 344, 30, 122 |
| `main.toml` p99.9, ms | 608, 408, 509 | 619, 80, 252 |
| `main.toml` `kernel_cpu_s` | 127, 124, 130 | 155, 157, 155 |

The median wait has nearly halved. The tail is better in two runs of three and no better in the third: the busiest
kernel's thread is still so near saturation that any slow stretch of the machine becomes a queue. A single run at 70 ms
had made the gain look steadier than it is. The lone swap has not improved, and the workload now takes 22% more CPU.
