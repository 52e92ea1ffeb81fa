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
