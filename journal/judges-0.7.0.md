# The judges, made strict again for 0.7.0

A reading of 0.6.0's history listed fifteen tests that had been loosened, lost or never seen to fail. J10 to J12 concern the simulator's seeds and the scheduler, and are not covered here.

| | It let pass | Now | Still loose |
|---|---|---|---|
| J1 | No random load had failing syncs, small disks, lost packets, banks, hubs or the libraries. | [lab/load](../lab/load/README.md) has them. CI runs two seeds, which each held in 7 of 7 runs, and 36 forgeries. | CI's seeds restore nothing. |
| J2 | A half-applied settlement after a joint wipe; overdrafts; a party that never recovers | No half-applied settlement is excused, unless the drill has lost one of its kernels for good. An overdraft needs a credit that its own ledger lost. A party may wait only for a kernel that it deals with. | The drill and the load believe any overdraft on the way among a restored ledger's lines since its backup. |
| J3 | Tests that were never seen to fail | Four were run with their fixes taken out, on built modules: those of `hex-id-barred-deal`, `strangers-epoch`, `each-thread-copied-every-module` and `long-answer`. The last passed, and now fails. | It was a sample. |
| J4 | A dropped try's hold, for any time; a timeout 50 ms early | The hold must be gone once that ledger has applied a later commit of that escrow. There is no slack. | |
| J5 | `TimedOut` for a refusal at a full outbox | Thirty calls are sent together, and each must get `OutboxFull` and hold nothing. | They come 65 ms after the last reserve, since the 60 ms are a stated limit. |
| J6 | `OutboxFull` behind 64 calls | An outbox of that kernel must also have had over 256 entries or 128 KiB. Doubt needs a chain to the forged call, as it did. | |
| J7 | "Did not run" after "pending"; refusals; `over_limit` | The witness catches the first, and a refusal that names a full disk or an absent peer with no such cause. The load allows a refusal only within 60 s of a fault, and `over_limit` only if the limit is in reach. | A refusal for a queue's length, amid faults. `over_limit` is bounded, not recomputed. |
| J8 | An escrow restored from before its upgrade | The witness's `upgrade` restores one from a backup of 0.6, under load. Each kernel of `mixed-versions` has its own release's escrows. 0.7 settles with neither 0.5 nor 0.4. | Neither is in CI, which lacks the program of 0.6. |
| J9 | Stories that had caught no planted bug | `open_settlements_at_a_full_ledger` catches a full disk that declines every call of a peer. `an_escrow_restored_from_before_its_ledgers` catches a false "refunded" by its own claim. The webhook's tests catch a 500 taken for success, a cursor saved too soon and a key with no source. A new one catches a restore that is not told. | `trade chores` missed a plant that marks a returning member's keys as left; whether that plant does harm is not known. |
| J13 | Refusals on trust; uncounted calls in upgrades | The drill's one-way `QueueFull` needs a full disk or enough callers. For the load, see J7. An upgrade counts 10,000 waiting calls. | The oracle, in seeds with tiny limits |
| J14 | `recovery_s`; the compiler's memory; 100 reads before the test's | The first read is tested. `recovery_s` stays, since a wiped ledger or escrow commits nothing until it has recovered. | `max_rss_mib` omits the compiler. |
| J15 | Three cases that might not show | Two must show, or CI fails. | The cold vat's wait is 1.7 to 10 s, against a bound of 2 s, so that case runs only on request. |

## The excuse "could not measure an outage"

The drill took an escrow's place within its kernel for the kernel's number, so any fault of kernel 0 excused any operation. The witness excused every short timeout wherever there were copies.
The drill now needs a settlement, and a fault of its own escrow's kernel that can have changed the clock. The witness needs a logged takeover, a move or a restore there while the settlement was open.
Its trades [have the same rule](bugs/witness-chores-were-behind-the-escrow.md).

That was still too wide: with copies, any fault of the escrow's kernel excused any timeout, so a hand-over that timed out fresh payments would have passed. Both judges now go by the kind of fault.

| The lead moved by | The error is allowed |
|---|---|
| A hand-over or a clean stop | Never |
| A failover to a copy that had stayed up | Within a second of the payment's timeout |
| A reboot of a single copy, a move, a restore, or restarts of several copies | Always |

The drill has no fault that hands over. It tells a preferred copy's return from the failover before it by time: the payment must have begun before the fault ended.

## What the stricter judges showed

`mixed-versions` passed against 0.6.0 with one copy and with three. Two things were seen in `upgrade`:

- The program of 0.6 still opens a store that 0.7 has written, so it needs `--same-format`. No claim broke in 2 s back on 0.6, with vats of 0.6.
- A ledger that is restored from a backup of 0.6 refused a cursor of 0.7 with no `resume`. That broke the trade, and [is fixed](bugs/backup-of-0-6-refused-a-later-cursor.md).

## A second reading of the later changes to tests

Five were looser than what they replaced. The oracle's changes, the recovery model's and the rest were as strict.

| Test | It let pass | Now |
|---|---|---|
| The witness's `upgrade` | That refusal, since its followers paused across the restore | They read throughout. |
| The known issue of the slowest disk | Any other failure of its seeds | The first seed that fails must show that fault. |
| TypeScript's constants | A wrong `includes`, or a fresh copy that passed for its constant | Both are checked again. |
| `apply` with a directory | An escrow that it did not say it had enrolled | That is checked again. |
| Python's lost read | Any default delay before the repeat, since it sets its own | The defaults must fit its 20 s. |

`slow_syncs_get_no_call_refused_while_the_window_widens` has gained a load that fails without its fix.
The test of a statement's order, and the three that the journal cites for lines' times, each failed with only its own fix taken out.
