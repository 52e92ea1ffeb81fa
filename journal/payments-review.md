# A review of payments, deferred tries and parallel cranks

An independent review read them, and tried to break their promises on real processes. Clients recorded every answer while kernels were killed, paused and
restored. The record was then checked against the ledgers' statements, or against a model.

## What broke

| Promise | What happened | Found by | Now |
|---|---|---|---|
| Returns never exceed a payment, and a request is paid once | [Both were paid twice](bugs/returns-and-requests-paid-twice.md) | Reading | Fixed |
| A payroll pays no payee twice | A row that was added above a paid one of the same payee paid that again. Taking a paid one out reported an unpaid one as paid. | Reading | A payee has one row |
| `no_alias` means that the ID is unused | A restored bank said so of a paid ID whose alias had gone | Reading | Fixed |
| A true repeat is `committed` | [It got `id_used`](bugs/true-repeat-was-called-another.md) | One of 7,479 random IDs | Fixed |
| A closed window keeps its payments | After the hub's restore, some moved to a later window | Random load with a slow screening hook | Fixed |
| A funded deal can be ruled | A restore dropped its first try, and brought back its second. The arbiter took the first's error for the last word. | Random deals near a limit | Fixed |
| Programs of 0.5 keep working | [One payer under two names was always refused](bugs/one-payer-under-two-names.md) | One of 12,921 settlements of [record/load](one-rig.md) | Fixed |
| A webhook's row comes again with its old key | After restores, an escrow listed a refund by another try of its ID, so the row had a new key | Random load | Open, with no test yet |

Each fix but the payroll's was tried again on processes. Small limits on mandates were the most fruitful setting, since they make deferred tries common: the returns and the deal needed one.

## What held

| Try | Result |
|---|---|
| Two escrows and three ledgers, with repeats, files, pruning, and restores alone or together: 10 runs, 66,000 IDs | Nothing was paid twice or in part, and no limit was passed. |
| Three banks and two hubs, with queues, cancels, requests, returns and screening | Each window summed to zero, all together matched the books, and nothing that the hook declines was committed. |
| Webhooks to a receiver that fails, with the worker killed | No row was lost or out of order. |
| A day's limit and a closed account, through a restore | Both came back. |
| Eight TypeScript vats on one kernel, through kills, failovers, upgrades and terminations, with one copy or three, and down to 256 MiB | 177,000 answers matched a model of their maps and objects. In the last run 85% of cranks ran ahead. A sleeping call outlasted a restore. |
| Eight pipelined streams in pulses, so that the annexes served them | 469,000 calls each ran once, in line order. |
| Two rolling upgrades from 0.5.0 | Nothing was paid twice or in part. A refund by 0.5 was paid at the other escrow, as the manual warns. Repeats at a second escrow of 0.5, which it forbids, left released legs in doubt. |

## The judges that changed

| Judge | As strict as before? |
|---|---|
| record/load takes `no_account` and `over_limit` as errors | Yes. Each must be true, and leave no settlement. `doctor` caught all 41 forgeries, though none forges such an error. |
| The simulator orders calls by their cranks' commits | Yes. On one core that is the old order. |
| The flipped bit's test goes on past 100 seeds | Yes for safety. Only its count of detected flips is easier to reach. |
| The drill's `recovery_s` falls back on a wiped kernel's first commit | Yes wherever it was measured before. |

record/load also took a ledger's lasting watch of each escrow for garbage, so its set-up now makes a deal.
