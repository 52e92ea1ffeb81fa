# The cases of 0.4.0's bugs, run again

All 227 cases that showed the bugs of 0.4.0 were run on commit 8c48618f, on 32 shared cores at a load of about 30 to 150.
219 have a right outcome, 7 do not, and one did not reach its trigger. All 227 controls are right; those of record/03, recovery/35 and
scale/01 to scale/07 were run on b84779a0.

## Cases whose steps had to change

Each keeps its check, still shows its bug on 0.4.0, and now has a right outcome, as does its control. Every new step is in the manual or the changelog.

| Case | Change |
|---|---|
| operator/16 | `backup` at a stopped copy takes `--yes`. |
| operator/05, operator/10 | `incarnation new` follows the restore, since the store would wait for a member that never answers. operator/05 shares its reference after that, or the call would fail whatever its key. operator/10 checks a plain restore too. It showed [a bug](bugs/restore-with-a-new-incarnation-went-unrecorded.md). |
| clients/01, leads/12 | `connect`, `reconciled` and `reopen` follow the restore. |
| leads/42 | `adjust` names the mandate, in place of `shift_position`. |
| money/13 | The old settlement comes before the upgrade, since an old teller is refused after it. Its `unplaced` leg is put back too. |
| leads/03 | The old settlement begins before the ledgers' upgrade, and the restored ledger is upgraded before its `connect`. `reconciled` comes before `reopen`. |
| clients/18 | Its vat is rebuilt with the present SDK. |
| leads/08, leads/16, peers/08 | `vat upgrade`, to the same module, follows `incarnation new`, which stops a vat from before 0.5. |
| leads/09 | The same step, in its control only. |
| money/15, money/16, money/21 | An escrow [refuses a ledger of 0.3](bugs/old-modules-beside-new.md), so they begin with the modules of 0.4, which are then upgraded. |

Earlier runs showed the bugs of [vats/16](bugs/rename-check-used-up-an-upgrades-fuel.md) and [money/21](bugs/take-over-forgot-a-resent-reserve.md) again. Both are now right.

## Cases without a right outcome

| Case | Why |
|---|---|
| record/13, record/12, record/06, record/08, leads/40 | Known issues. |
| record/14 | [No promise is broken.](bugs/given-up-call-may-still-run.md) |
| scale/09 | 210,956 settlements over 100 peers ended 85 s after the reconnect, against a limit of 60 s, at a load of 99 to 108. The books were right. A second run, on the last code and at a load of 18 to 29, was right: 225,193 ended in 43 s. |
| storage/02 | Twice the backup ended before enough was logged to judge it. Beside 1,468 MiB of rows, in place of 685, it is right: the log reached 60 MiB. With `--hung`, 15 runs of 16 are right. In the other, at a load near 120, the log reached 179 MiB of the 700 logged, against a limit of 128. The cause is not known; 15 controls stayed within 70 MiB. |

## Right outcomes that prove less than they seem to

| Case | Why |
|---|---|
| money/10 | It follows 0.4's manual, ends with 100 too much, and is right because `unreconciled` is raised. With the present steps, `reopen` is refused before `reconciled`, and the total is right after `adjust`. |
| money/21 | The hold at the ledger of 0.3 is listed as in doubt, and is not released. |
| leads/09 | It waits for a marker that now outlasts the boot, so it kills the leader too late. With that wait cut to 0.1 s, two kills of three came during the boot, and the outcome was right. |
| scale/03 | Memory peaked at 254 MiB, and `audit` said that it could not recount during the drain. |

## Backlogs

Outboxes now admit less, so the backlogs of settlements and of long calls are smaller than on 0.4.0.

| Case | What waited | Ended after | Load |
|---|---|---|---|
| record/03 | 1,020,082 entries | 29 s | 42 |
| recovery/35 | A call at a hub of 300 peers, after its new incarnation | 0.3 s | 69 |
| scale/02 | 1,020,083 entries for a lost peer, and one promise for another | 28 s and 11 s | 42 |
| scale/05 | 615,670 calls of 2,000 bytes, at a round trip of 150 ms | 56 s | 138 |
| scale/06 | 510,040 settlements | 34 s, with every receipt | 70 |
