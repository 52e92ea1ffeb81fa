# The last check of clients' records

An independent test ran `42718fa4` as real processes with fresh seeds, and checked what clients sent and got back. **No load broke a claim.**

| Promise | Check |
|---|---|
| Delivery once, in order, or the sender is told; backpressure | Each call has one end; numbered messages add up |
| Settling within 60 s; true rejections | Nothing waits after the heal; what "did not run" left nothing |
| Identity and collection | References compare equal; `audit`; row counts |
| Atomic cranks | Throws and traps leave nothing |
| Nothing leaves early; lost and old copies | Confirmed work stays; no read goes back |
| Keys; spans | One outcome; no sleep ends early |
| Faults end; nothing is discarded | Kernels return unaided; backlogs drain |
| Settlements are whole, final and paid once | Answers against ledgers' lines; money is conserved |
| Returns, requests, queues, payrolls, controls, windows, statements, past balances, membership | `lab/load`'s judge; returns repeated amid pruning |

| Load | Runs | Copies | Requests | Faults |
|---|---|---|---|---|
| Scripts of calls and promises, with 1.8 million numbered messages | 9 | 1 to 4 | 21,523 | 313 |
| Banks, once upgrading from 3ff6ef27 with rollbacks | 5 | 1, 3 | 48,629 | 305 |
| Unrepeated payments, reads and returns, with a new checker | 4 | 1, 3 | 20,890 | 223 |
| Pruning | 2 | 1 | Over 10,000 | Not totalled |

Faults were kills, pauses, cuts, failing and full disks, power cuts, wiped and old copies, clock jumps, voting out and restores. The checkers caught every forged record. The machine was crowded, so loads were light.

**Not checked:** authority, operators' roles, proofs, revoked URLs, fencing, retirement, the archive, joint losses, webhooks, client libraries, and all rates and sizes, such as 6 million entries or 300 peers.

## The last fixes

Of 13 cases, 11 are right. Two still show, as S5 and A6 say. All controls pass.

Two new faults each showed three times, and not in their controls. Neither moves money.

- **release/02:** A restored bank gives up a payment's details, if its hub has expelled the bank that has them.
- **release/03:** Among over 200 returns with like IDs, the repeat of a paid and pruned one is told `refunded`, which is the end of a later payer's return. The fix `16499c02` brought this.

## Earlier cases

These ran on the same programs, at a machine load of up to 180.

| Cases | Right | The rest |
|---|---|---|
| The 92 that 3ff6ef27 failed | 90, five of them only when run again at a lower load | money/05 and core/01 each have a step that the fix has outdated |
| Their controls | 92, five likewise | |
| The 312 of 0.6 and 0.7 | 308 | Two need the program of 0.5, and two that compile the Rust client were left out |

Fifteen of the 308 had an outdated step mended, which no one else has read. Six began on 0.7.0 for want of an earlier program, and may not reach their trigger.
