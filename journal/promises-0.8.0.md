# The promises of 0.8.0, checked from outside

Someone who wrote none of the product listed its promises, read the code of its newest parts, and recorded clients' requests on real processes under faults. The judges check each record against the list.

## The list

| Promise | From | Judged by |
|---|---|---|
| A saved message arrives once and in order, or its sender is told | The brief; [1](../docs/promises.md#1-delivery) | The witness's storms, from the vats' diaries |
| Each promise settles within 60 s of the last fault, with one outcome, and a restart gives its own error | The brief; 2 | Storms; the load |
| At rest an object has one ID, each export has its import, and garbage is gone | The brief; 3 | Storms; `audit` after each load |
| A crank that throws leaves nothing | The brief; 4 | Storms |
| A full outbox refuses, and drops nothing | The brief; 5 | The load with `--tight` |
| Nothing leaves before it is durable, and giving up discards nothing | The brief; 6, 7 | Power cuts, failing syncs and cuts of 70 s |
| A revoked teller or reader does nothing, through any restore | 8, 11 | The load |
| No timeout or expiry comes early, and nothing commits late | 10 | The load, also with wrong clocks |
| A rejection's effect is true, and a key has one outcome, also within a batch | Rejections; keys | Storms; the load with `--bursts` and `--pay-bursts` |
| Two, three and four copies lose nothing with a machine or a disk | Lost and old disks | Storms; the load with `--copies` |
| No payment fails for a change of members or keys | Membership | The load's `members` |
| A settlement is whole and paid once, "committed" and "refunded" stand, and no account or mandate is overdrawn | Money | The load; the witness's trade |
| A repeat gets the first end and its reason, and is called paid only on the terms that were paid | [Payments](../docs/reference/payments.md) | The load |
| Queues go in order, returns never pass their payment, and statements and past balances match the lines | Payments | The load |
| A request is paid at most once, and only if it was accepted in time | Payments | The load |
| A payroll pays no account twice. A loaded file opens an account once, and both reports are true. | Payments | The load with `--clerks` |
| A pruned payment, cancelled order, request or payroll is never paid again | Payments | `lab/load/lapsing` |
| A bank moves between hubs with nothing paid twice, and each payment is in one window of the scheme | [Hubs](../docs/reference/hubs.md) | The load with `--linked` |
| An offer has one end, a core gets only what it accepted in time, details arrive unchanged, and a feed adds up to its account | [Cores](../docs/reference/cores.md) | The load with `--core-clients`; `lab/cores/run` |

The load gained two copies, linked hubs, cores, files, lots of payments, cancelled calls and syncs that slow down by degrees. Each of 19 forgeries of a true record is caught by the claim that it aims at.

**Not checked here:** the brief's scale, the 60 s at a full backlog, promise 9, operators' records and proofs, archives, ISO 20022, and the client libraries.
The rule by which a queue's stalls count towards its speed was only read. Its refusals were judged like any others.

## What was found

In these runs no money was lost, made or paid twice, outside the [limits of any recovery](../docs/reference/recovery.md#what-no-recovery-can-do).

| Finding | How | Now |
|---|---|---|
| After its bank's restore, a repeat of a refund gave another reason: `expired` for `insufficient_funds`, or a core's code for `expired` | The load, 6 times in 42 restores | Fixed, with E22 |
| A core's repeat got a plain error if its deadline seemed over an hour away, as after a clock was set back. The core might then refund a customer who had paid. | The load with wrong clocks, and reading | Fixed |
| A core's return failed for good while its restored bank was still fetching the details | The load | Fixed |
| If an operator cancels a hub's round during its gap, later lists join a round that nothing wakes, until it is full | Reading; never seen in a run | Fixed |
| `vatkeep load` takes two rows that give one alias two names, and keeps either name. It also sets an alias of a closed account. | Files written by hand | Unchanged; no document promises otherwise |

**What this check missed.** Others found three wrong answers by reading, in code that these runs had passed:

| Wrong answer | Why it was missed |
|---|---|
| A `may_wait` payment that was told it was short of funds was paid after a restore, if the backup had it waiting in a gap | The judge had no such claim. It has one now, but that holds on the old records too: a random backup seldom falls in a gap. |
| A paid request looked unused once it had lapsed | `lapsing` counted `no_payment` and did not judge it. Now that it does, it fails on the old code, and passes on the new. |
| A paid request of 0.7 came back as expired | No run here began on 0.7 with requests |

With 38 restores in pairs and threes, 308 answers of "committed" were undone. Of the 300 that named their legs, each had been lost at all its ledgers, which is a stated limit. The judge names that cause for most of what follows from it, but not for four claims: a payroll's count, a reference, an error's fields and `details_lost`.

**The shared cache of compiled code.** Six kernels deployed one module together, while the one that held its lock was killed or paused, or its file was overwritten or deleted. The others had it in 1 to 4 s, or 11 s after the pause. A flipped bit in every file cost only a compilation. That was a script, run once.

## The judges, read a second time

| Change since 0.7.0 | Verdict |
|---|---|
| The drill's `measure`, `mod` and `timeline`; its rest after an abandoned drain; its excuse for N1; the proxy's faults | As strict, or stricter |
| The simulator's `PeerRetired` for a reference whose giver was retired | As strict. `NoSuchObject` was already allowed in each such case. |
| The witness's `reads` | **Looser.** Any line of a kernel that was ever moved could lack its balance. It must now fall within that recovery. |
| The load's forgotten keys | Stricter. It wrongly failed a restore that keeps its incarnation, which is mended. |
| The promises' sentences on suspended URLs, pins and `enrol` | They only add |
| N16 and N24, for a kernel that goes back to 0.7 | They stand. While only a minority of copies runs 0.7, N24 is the safe side of a choice: the run that it cannot rule out is N16's. |

One storm failed on a fault of its judge. A vat's call that threw was called in doubt, which is [the rule](../docs/reference/errors.md#rejections) for a call that was open in a moved store, but the judge knew that only for clients' calls.
That record was not kept, and nine runs of its seed passed. In the five that were looked at, a move of that kernel fell within 0.6 s of the call. The judge now allows it only across such a move or restore, and the call must still not have run. Someone else checked that change.

## The last run

It was on `c07bd487`, after the last change of behaviour, and took six minutes on a shared machine. Each load is `lab/load/run --linked --clients 8 --bursts 1 --pay-bursts 2 --core-clients 2 --clerks 2`, with these flags:

| Seed | Copies | `--faults` | Requests | Faults | Result |
|---|---|---|---|---|---|
| 911 | 1 | `plain,disks,restores,calls` | 13,566 | 25 | All held |
| 912 | 2 | `plain,moves,restores` | 7,174 | 17 | **One claim failed**, see below |
| 913 | 3 | `plain,clocks,members` | 9,259 | 16 | **One claim failed**, see below |
| 914 | 1 | `restores` | 17,435 | 16 | All held |
| 915 | 3 | `plain,moves,restores` | 12,258 | 21 | All held |
| 916 | 1 | `creeping`, with `--pay-bursts 14` | 10,832 | 5 | All held |

| With seed 91 | Size | Result |
|---|---|---|
| `lab/load/lapsing --faults restores`, judging `no_payment` | 1,998 payments and 64 restores | None wrong |
| `lab/cores/run` | Two cores of 100,000 accounts, on three copies | The books agree |
| `vatkeep-witness storm`: `crashes`, `copies`, `four` and `losses` | 22 faults each, and 2.0 million checks | All held |
| `vatkeep-witness trade restores` | 1,309 payments and 6 losses | All held |

Both failures are faults of the judge, and a second reader agrees.

- **912.** 142 lines had no balance. All were written during a restore of their own bank that kept its incarnation. That is a recovery, as documented, but the judge counted only restores that lose history. It now excuses that bank's lines for as long as such a restore lasts, and the same record passes.
  A repeat of the seed showed the same oversight in "only a restore makes a past balance unknown". That now allows such a restore too, but only for a time within the span of one of that account's lines.
- **913.** 98 calls of a core got "a deadline is at most an hour away", an error that does not say whether to repeat. Its bank's clock had been set back an hour. None repeated a payment that had been answered, so each is a refusal of bad input, for which nothing more is promised. The judge now allows that error only if the deadline was over an hour ahead of the bank's clock as the fault had set it, and the order had not been answered before.

Earlier commits also passed `--tight`, `long`, four copies and the storm `compounds`.

## Fresh seeds

The final kernel ran 20,000 seeds with one copy and with three, and 2,000 with two and with four. Half were from 5,100,000,000, which form batches, and half from 6,100,000,000, which also space their groups.
**Three failed.** With three copies, 5110006949 and 6110001673 have the message of W13, a call that was shed. With one, 6100004547 is F12. They were traced later, to [restarts](bugs/restart-forgot-the-stalls.md) and [a forged name](bugs/forged-name-put-a-call-in-doubt.md).
