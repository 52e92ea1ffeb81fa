# The last checks of 0.7.0

Most ran side by side on one busy machine of 32 cores, and some before the last few fixes. The last independent tests still found new bugs, which are in the [known issues](../docs/known-issues.md).

| Check | Commit | Result |
|---|---|---|
| The 333 cases of 0.6.0's independent tests | `f76524e8` | 291 right, 14 bugs, 28 could not run. With 31 [adapted](cases-0.7.0.md) and one rerun alone, 323 are right. The rest are known issues: admitted/13, 18, 26, 32, 42 and 43, core/08, sdk/07, and stress/04 and 07. |
| Their controls | `f76524e8` | 310 right, and all with 20 adapted and 3 rerun |
| The cases again, unchanged | `00f6a6eb` | The same 291 are right. |
| Fresh simulator seeds, half on several cores | `4d1bd388`, whose kernel, links, store and copies are final | 19,999 of 20,000 pass with one copy, 19,998 of 20,000 with three, and all 2,000 with four |
| Planted bugs | `c4455d7b` | The simulator catches all 11, and the drill all 6 that it judges. |
| The witness's storms, `aged` and `trade restores` | `f76524e8` | Hold |
| Its stories | `f76524e8` | 72 of 75 held. Two were wrong, and were replaced. `a_burst` had calls refused at a load of 200, and held in one rerun; that cause was not shown. |
| Its `trade chores`, and `upgrade` from 0.6.0 with one copy and three | `9b2c554c` | Hold. The judge of trades now allows a try that is dropped at a failover, as the storms' does. |
| Clients' records under faults: 25 runs, 168,730 requests, 628 faults, 127 restores | `7d17076d`, whose modules lack `df98294d` | Below |
| Workloads | | With the [costs](costs-0.7.0.md) |

## The three seeds

- 2700001295 leaves a pinned URL after imports lost their answers, which fits a known issue.
- 1710001134, with three copies, has a `QueueFull` that nothing explains, as in the known issue of the slowest disk. It was not traced.
- 3710001860, with three copies, has a call in doubt that never ran. It was not traced, and has an expected failure.

## The records

With one loss at a time, no money was lost or paid twice. They showed three bugs, which are open: a queue's priority, a restored statement's order, and past balances under a slow clock.
Of ten `scheme` seeds with single restores, two broke no claim, one showed that queue, and seven gave another answer to a key from after the backup, as the promises allow.
When a bank and an escrow were lost together, 34 payments within that bank vanished. That fits a stated limit, but their witnesses were not checked.

No record reached archives, upgrades, pruning, payrolls, arbiters, webhooks, the libraries, TLS, scale, or most promises to operators and governors.
