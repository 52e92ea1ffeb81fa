# What the fixes after 3ff6ef27 cost

**With one copy, `main.toml` takes about a tenth more CPU, and a third less memory.** The CPU was higher in five pairs of six, and [first rose](small-members-measured.md#what-it-cost) with the work on small members.
No other cost shows above the noise, in which a tenth could hide. These runs cannot say what each fix costs by itself.

## Method

3ff6ef27 and the later commit ran in turn, three times, the older first and with no warm-up, each with its own `vatkeep-lab`. [Performance](../docs/performance.md) has the commands and the machines.
Each cell has the runs in order. *Stolen* is the CPU time that the host took during a run, from `/proc/stat`. No invariant broke, and every answer was right.

## The release

| | 3ff6ef27 | 42718fa4 |
|---|---|---|
| `main.toml`: p99, ms | 33, 35, 52 | 33, 38, 38 |
| Its `kernel_cpu_s` | 177, 168, 195 | **193, 201, 214** |
| Its `max_rss_mib` | 226, 213, 214 | 141, 147, 144 |
| Stolen, s | 0, 1, 24 | 5, 6, 7 |
| With three copies: p99 | 40, 40, 43 | 82, 36, 40 |
| Their `kernel_cpu_s` | 265, 293, 272 | 268, 278, 278 |
| Stolen, s | 1, 16, 1 | 77, 5, 5 |
| `bench settle`, thousands a second | 69, 55, 65 | 52, 69, 59 |
| Its CPU for each, µs | 48, 56, 45 | 56, 44, 53 |
| Its `lone_p50_ms` | 4.8, 5.3, 4.1 | 5.8, 4.6, 6.0 |
| `bench pay`, thousands a second | 35, 28, 27 | 27, 28, 33 |
| Its CPU for each, µs | 87, 108, 114 | 109, 110, 96 |
| Its `lone_p50_ms` | 9.1, 11.0, 8.8 | 10.0, 12.3, 9.3 |

No run was void or refused anything, and no `bench` run lost a second to the host. A lone payment was slower in all three pairs here, but in only one of those below.

## 64764a90

This lacks the last fixes before the release.

| | 3ff6ef27 | 64764a90 |
|---|---|---|
| `main.toml`: p99, ms | 82, 78, 38 | 28, 152, 1,900 |
| Its `kernel_cpu_s` | 218, 178, 194 | 185, 201, 212 |
| Stolen, s | 3, 72, 6 | 0, 7, 66 |
| With three copies: p99 | 130, 37, infinite | 32, 40, 58 |
| Their `kernel_cpu_s` | 304, 259, 291 | 251, 279, 288 |
| Stolen, s | 28, 0, 105 | 0, 3, 15 |
| `bench settle`, thousands a second | 66, 64, 58 | 51, 74, 60 |
| Its CPU for each, µs | 42, 44, 48 | 64, 41, 47 |
| Its `lone_p50_ms` | 4.0, 3.8, 4.1 | 6.1, 4.1, 4.3 |
| With three copies, thousands a second | 39, 43, 39 | 49, 43, 33 |
| `bench pay`, thousands a second | 31, 28, 18 | 36, 31, 25 |
| Its CPU for each, µs | 95, 104, 162 | 88, 99, 119 |
| Its `lone_p50_ms` | 8.0, 8.4, 13.3 | 7.9, 10.1, 10.2 |

Two runs were void, and only they refused anything: 64764a90's third with one copy (2.7%), and 3ff6ef27's third with three (8.2%). No `bench` run lost over 1 s to the host.

## Fault workloads

Each of the 39 one-machine workloads ran on an idle machine, at 64764a90 or later, and none broke an invariant. Only `main`, `national-peak`, `lost-carrier`, `lost-disks` and `faults-by-name` ran again on 42718fa4. [Performance](../docs/performance.md#workloads) has the limits that they missed.

Nineteen also ran on a machine with a load average of 100 to 200 on 32 cores, where most missed their limits by seconds. `lost-disks` then ran about thirty more times there, with its kernels held to four cores or fewer. No judge was changed.

| Workload | What broke | Cause |
|---|---|---|
| `lost-disks`, twice | "A saved message was lost", and "a message failed with no disk lost" | The judge takes a one-way message to arrive within 5 s. In the second run's history one took 7 s, and so was on its way at the backup. The first run's history was not kept, and its p50 was 15 s. Pausing the restored kernel for 7.5 s, unknown to the judge, gives both lines. |
| `lost-disks`, once | "An operation failed with no disk lost": 23 swaps got `ledger_unavailable`, for a second after the last `connect_all` of a rebuilt ledger | W69 of the [known issues](../docs/known-issues.md). The books were exact. |
| `lost-disks`, three times | The restored kernel refused its store as damaged, and so many checks failed | The drill put back a backup that it had not finished copying. It waits for that since e383893d. |
| `faults-by-name`, once | "An operation never got an outcome", for 92 payments whose error was `unavailable` | The drain ran out of time, which stops the clients. The run was void, with a p99 of 71 s. Its history was not kept, so it is not shown that they would have ended. |

`faults` could not finish its set-up there, in two tries.

`stalls-in-turn` moved a lead four times on the idle machine, against its limit of three. That looked like a regression, but side by side on the crowded one, 64764a90 made 2, 5 and 6 moves, and a build with the later changes to elections 8, 2 and 2.
