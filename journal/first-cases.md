# The cases of 0.4.0's bugs, run again

Of the cases that showed the bugs of 0.4.0, 211 need no idle machine. They were run with their controls on a busy one. The rest were not run.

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
| money/15, money/16 | An escrow [refuses a ledger of 0.3](bugs/old-modules-beside-new.md), so they begin with the modules of 0.4, which are then upgraded. |

vats/16 had been right, and [showed its bug again](bugs/rename-check-used-up-an-upgrades-fuel.md).

## Cases without a right outcome

| Case | Why |
|---|---|
| record/13, record/12, record/06, record/08, leads/38, leads/40 | Known issues. |
| record/14 | [No promise is broken.](bugs/given-up-call-may-still-run.md) |
| money/21 | Changed as money/15 is, it showed its bug again: an upgraded escrow knew nothing of a reserve that 0.4 had sent a second time. |
| recovery/30 | Not run: it needs the program of 0.3.0. |
