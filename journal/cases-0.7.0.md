# Cases whose steps the fixes changed, and faults that have no test yet

The cases are those of the independent tests of 0.6.0. Each of the first ten rows is right with its change, and a second reader checked the first five.

| Case | Change |
|---|---|
| admitted/08, 30, operator/13 | A try that is dropped, with an error to repeat, is right. The control allows none. |
| admitted/15 | `operator withdraw` gets `--yes`. |
| members/01 | It waits for the thief's key at north, since south no longer lists it. |
| record/07 | Its escrow has no witness, so it gets `open_without "directory"`. |
| sdk/04, suspicions/21 | A refusal to build, or a clear one before anything runs, is right. |
| admitted/02 | It waits for the payee's hold, since the payer's leg is no longer applied first. |
| admitted/07 | `shift_position` gets its ID. |
| suspicions/13 | It repeats `split`, as the steps in recovery.md now say. |
| suspicions/46 | It connects before it repeats `disconnect`, likewise. |
| recovery/12 | `open_accounts` gives its error while the directory is away. |
| admitted/23, recovery/03, suspicions/01 | Not adapted. They cannot run, since they need a running module of 0.5. |
| admitted/44 | Not adapted. It still says "BUG", since a peer of 0.5 is refused. |
| admitted/31 | Not adapted. The restore now refuses the archive that has lost its end. |
| assumptions/05 | Not adapted. It says "BUG" because `check` names its old test vat as one to rebuild. |
| clients/05 | The other copies' client ports are closed to it. Otherwise its payers find the new leader, and go on with all 80,000 payments. |
| ledgers/09 | Not adapted. It waits for `file` to show the refusals, which now gives an error while the directory lacks them. |
| record/13 | Not adapted. |
| stress/04 | Not adapted. The trace stops with an alarm, and the cycle stays. |

## Seen or read, with no test yet

- Lines and windows that 0.6 filed by a wrong clock stay so.
- A cursor from a lost history may be refused without saying where the histories part.
- An earlier independent test of the core saw a fingerprint change at a break, an expiry lost behind a local promise, a short outbox refuse, and an embargo hold a promise.
  Its scripts were lost, with about twenty other unfixed finds in banks, `apply`, the archive and the escrow. Those must be found again.
- A restore revives a URL that 0.6 revoked, if 0.7 has yet to lead, or one that had lapsed when 0.6 withdrew its operator. It revives any if `urls.revoked` is lost too.
- A paid request that 0.6 lost in a restore gets `id_used` once its line is pruned.
- `enrol` takes a directory on its own kernel if it is given the party's own key. The drill's workloads, which have no kernel to spare, rely on that.
- Beside copies of 0.6, one `restore --at` lacked 1.45 s of work from before its time.

## Read in the latest fixes to the kernel, and not tried

- One slow drain lowers an outbox's limit to as little as 1/256, and only another timed backlog raises it (`peers/drains.rs`).
- Where a kernel lists a home that never adds it, a lost giver's holds stay until an operator acts. A home of 0.6 has not been given the longer answer to a canvass.
- `lose_answer` may reject in doubt a promise that other holders saw fulfilled.
