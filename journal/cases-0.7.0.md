# Cases whose steps the fixes changed, and faults that have no test yet

The cases are those of the independent tests of 0.6.0. Each is right with its change, and a second reader checked the first four rows.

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

## Seen or read, with no test yet

- Lines and windows that 0.6 filed by a wrong clock stay so.
- A cursor from a lost history may be refused without saying where the histories part.
- An earlier independent test of the core saw a fingerprint change at a break, an expiry lost behind a local promise, a short outbox refuse, and an embargo hold a promise.
  Its scripts were lost, with about twenty other unfixed finds in banks, `apply`, the archive and the escrow. Those must be found again.
- A restore revives a URL that 0.6 revoked, if 0.7 has yet to lead, or one that had lapsed when 0.6 withdrew its operator. It revives any if `urls.revoked` is lost too.
- A paid request that 0.6 lost in a restore gets `id_used` once its line is pruned.
- `enrol` takes a directory on its own kernel if it is given the party's own key. The drill's workloads, which have no kernel to spare, rely on that.
- The `payroll` command of 0.6 still pays a respelt file again.
- A member that imported a shared reference before its operator's withdrawal keeps it.
- A new member's handed-on reference dies with its giver if the home, or the only member that lists the taker, runs 0.6.
- Just after a silent cut, sends are refused at 70,000 entries, and `status` calls the outbox full.
- Of 150 seeds with the slowest of every setting, two settled after 60 s.
- Beside copies of 0.6, one `restore --at` lacked 1.45 s of work from before its time.

## Read in the latest fixes to the kernel, and not tried

- One slow drain lowers an outbox's limit to as little as 1/256, and only another timed backlog raises it (`peers/drains.rs`).
- Where a kernel lists a home that never adds it, a lost giver's holds stay until an operator acts. A home of 0.6 has not been given the longer answer to a canvass.
- `lose_answer` may reject in doubt a promise that other holders saw fulfilled.
