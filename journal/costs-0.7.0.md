# What the fixes of 0.7.0 cost

0.6.0 (`b010f1bb`) and the commit "Call no refunded payment unknown after a restore", with its modules rebuilt, ran in turn on one idle machine of 32 cores. Each cell has all three runs.
The later fixes, to queues, files and legs beside an escrow, have not been measured.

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

One copy is slower by more than its old range. That is put down to the [second sync](bugs/last-write-vanished-with-its-echo.md), which only a single copy makes; it was not measured apart.
Which fix takes the extra memory was not found. Costs in availability, formats and protocols are with each bug.
