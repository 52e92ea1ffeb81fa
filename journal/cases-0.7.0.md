# Cases whose steps the fixes changed

The cases are those of the independent tests of 0.6.0. Each is right with its change, and a second reading checked the first four rows.

| Case | Change |
|---|---|
| admitted/08, 30, operator/13 | A try that is dropped, with an error to repeat, is right. The control allows none. |
| admitted/15 | `operator withdraw` gets `--yes`. |
| members/01 | It waits for the thief's key at north, since south no longer lists it. |
| sdk/04, suspicions/21 | A refusal to build, or a clear one before anything runs, is right. |
| admitted/02 | It waits for the payee's hold, since the payer's leg is no longer applied first. |
| admitted/07 | `shift_position` gets its ID. |
| suspicions/13 | It repeats `split`, as the steps in recovery.md now say. |
| suspicions/46 | It connects before it repeats `disconnect`, likewise. |
| recovery/12 | `open_accounts` gives its error while the directory is away. |
| admitted/23, recovery/03, suspicions/01 | The steps of 0.5 run on kernels of 0.6, and all are then upgraded. The trigger of recovery/03 is gone, and its check is changed. |
| admitted/44 | The peer returns as 0.6, since one of 0.5 is refused. |
| admitted/31 | The restore must refuse the archive that has lost its end. |
| assumptions/05 | Its vat is rebuilt. |
| clients/05 | The other copies' client ports are closed to it. Otherwise its payers find the new leader, and go on with all 80,000 payments. |
| record/13 | 0.6 makes the pruned archive, since 0.7 does not prune by faked dates. |
| reports/02, 04, 09, 10, 13, 14, 15, 17, members/02 | The directory gets a kernel of its own. |
| recovery/07, 18 | A directory beside a party is their trigger, so they are set up under 0.6. |

## Finds that were lost

About twenty unfixed finds of an earlier independent test, in banks, `apply`, the archive and the escrow, were lost with their scripts. The banks and the hub have since been read again, which found five faults.
Every other fault that this page listed now has a fix, or a row in the [known issues](../docs/known-issues.md).
