# What the fixes of 0.7.0 cost

0.6.0 (`b010f1bb`) and the commit "Call no refunded payment unknown after a restore", with its modules rebuilt, ran in turn on one idle machine of 32 cores. Each cell has all three runs.

| Figure | 0.6.0 | With the fixes |
|---|---|---|
| `drill workloads/main.toml`: p50, ms | 11.6, 10.9, 10.8 | 17.4, 16.4, 17.1 |
| Its p99, ms | 18.1, 16.2, 16.1 | 24.0, 23.5, 24.0 |
| Its `kernel_cpu_s` | 193, 183, 179 | 188, 187, 190 |
| Its peak memory, MiB | 173, 198, 183 | 198, 211, 218 |
| With `--copies 3`: p99, ms | 26.7, 24.5, 24.0 | 25.1, 25.4, 25.7 |
| Its `kernel_cpu_s` | 268, 258, 254 | 264, 263, 266 |
| Its peak memory, MiB | 207, 222, 219 | 242, 264, 245 |
| `bench settle --seconds 2 --accounts 20000 --overload-s 0`: swaps a second | 47,400, 45,600, 38,100 | 47,000, 45,000, 45,700 |
| A lone swap's p50, ms | 3.5, 3.2, 3.0 | 4.3, 4.7, 4.6 |

No invariant broke and nothing was refused. Every drill missed the file's p99 of 15 ms, and one now passes its 256 MiB.

One copy is slower by more than its old range. That is the [second sync](bugs/last-write-vanished-with-its-echo.md), which only a single copy makes. In turn, the p99 was 17.1, 15.7 and 16.3 ms for 0.6.0;
23.7, 23.9 and 25.8 with the fixes; and 16.2, 16.9 and 18.0 with only that sync taken out.
Which fix takes the extra memory was not found; the modules of 0.6 take as much on the new kernel, and 0.6.0's own peak ranged from 161 to 225 MiB. Costs in availability, formats and protocols are with each bug.

## At `5f3de76b`

The host was short of processors in the runs marked †.

| Figure | 0.6.0 | With the fixes |
|---|---|---|
| One copy: p99, ms | 31.9†, 39.4†, 17.4 | 58.5†, 26.0, 25.0 |
| Its `kernel_cpu_s` | 318†, 331†, 192 | 283†, 215, 194 |
| Three copies: p99, ms | 41.7†, 145†, 25.2 | 71.7†, 26.8, 27.1 |
| Their `kernel_cpu_s` | 332†, 340†, 267 | 351†, 271, 275 |
| Their peak memory, MiB | 219†, 198†, 207 | 236†, 252, 252 |
| Swaps a second | 28,500†, 32,900†, 45,900 | 12,500†, 44,300, 46,300 |

## At `92490b56`

The cores waited for the host's for 84, 75 and 46 s in the runs of 0.6.0, and for 21, 15 and 203 s in the others.

| Figure | 0.6.0 | With the fixes |
|---|---|---|
| One copy: p99, ms | 17.7, 17.8, 27.2 | 27.4, 45.4, 40.5 |
| Its `kernel_cpu_s` | 196, 195, 183 | 221, 219, 232 |
| Three copies: p99, ms | 26.0, 39.7, 26.5 | 37.4, 33.1, 73.0 |
| Their `kernel_cpu_s` | 270, 298, 279 | 311, 310, 277 |
| Their peak memory, MiB | 182, 213, 225 | 240, 257, 262 |
| Swaps a second | 43,900, 37,100, 45,000 | 37,100, 29,300, 32,400 |

No fix was found to explain the CPU or the swaps. In turn, `bee1e0c5` did 43,200, 35,100 and 31,800 swaps a second, and `00f6a6eb` 42,500, 34,000 and 29,700, so noise could hide or feign a fifth.

## Other workloads

Each ran once on 0.6.0 and once on `f76524e8`, in turn, by `drill FILE --no-twin`; `national-peak` and `far-bursts` ran on `92490b56`. The host delayed 0.6.0 more, so costs may be understated.
The fixes broke no invariant. 0.6.0 broke one in `lost-disks`, and one in a void `national-peak`. Each used its own checker.

| Verdict | Workload, and bystanders' p99 in ms, before and after |
|---|---|
| Newly misses its p99 | `idle-step` 154, 1,107 (in a second pair 473, 3,115); `small-hub` 42, 114; `stranded-callers` 32, 43; `lost-disks` 31, 135; `faults` 37, 69 |
| Misses a limit in both | `bursts` 49, 73; `lost-machines` 59, 61. With refusals: `changing-members`, `look-up-flood`, `busiest-member`, `bulk`, `returning-members`, `national-peak`, `far-bursts` |
| Passes | `full-outboxes` 17, 26; `lost-carrier` 55, 59; `dead-site` 183, 189; `dead-near-follower` 177, 182; `lossy-site` 46, 47; `drop-storm` 74, 45; `power-cuts`, `release-storm`, `hot-account` |
| Not run | `hub`, `overload`, `peak`, `aged-store`, `mixed-versions`, and the `cluster-` files |

## Why no format's number changed

Five kinds of row gained last fields, which 0.6 ignores and 0.7 does without. A new number would stop a copy of 0.6 from leading during an upgrade, as happens from 0.5.
So the program of 0.6 opens a store of 0.7, and then has the bugs of 0.6. Tried on a real process with a ledger of 0.7, it runs nothing, keeps the calls queued, and `check` is critical.
An independent test had 0.6 and 0.7 lead in turn through 60 kills, and took one copy back and forth 12 times. Every call ran once, or was reported.
